# E9: a planner that is cut off from the store stops all merges

**Found by.** Independent model tester, storage.

**How it showed.** It kept its lease while each of its jobs failed.

**Cause.** The lease needed only the catalog. The idle writer also got every retry of a task.

**Fix.** `PlannerLease` is given up when jobs have kept failing with 58030 for 30 s. The time doubles up to 15 minutes, because a
file may be unreachable for all. A task avoids the writers on which it failed.

**Test.** `CompactionTest.passesTheLeaseOnWhileJobsCannotReachTheStore`.

**Cost.** A change of planner restarts the merge delays.

**Retest** (independent model tester, overload). A compaction planner cut from all five blob nodes, from four, or also from the other writers was
replaced within 135 s with no row lost or repeated, but one cut from three kept its lease for all 420 s with 14 busy tables (N158); the scripts with a
cut zone (77 nodes) and with cut writers behind relays (73 nodes) kept freshness within 17 s.
