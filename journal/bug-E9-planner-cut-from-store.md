# E9: a planner that is cut off from the store stops all merges

**Found by.** Independent model tester, storage.

**How it showed.** It kept its lease while each of its jobs failed.

**Cause.** The lease needed only the catalog. The idle writer also got every retry of a task.

**Fix.** `PlannerLease` is given up when jobs have kept failing with 58030 for 30 s. The time doubles up to 15 minutes, because a
file may be unreachable for all. A task avoids the writers on which it failed.

**Test.** `CompactionTest.passesTheLeaseOnWhileJobsCannotReachTheStore`.

**Cost.** A change of planner restarts the merge delays.
