# CH6: an idle cursor blocked the scans of other connections

**Found by.** An independent model tester. The two related faults were leads from reading the code.

**How it showed.** Once cache misses started shared scans, all scans of a table hung on an idle node until another connection closed its cursor.

**Cause.** A step that waits for its consumer leaves its pass, but one that started before the sharing had no pass to leave, and was not recorded as waiting. `ShardQueue.joinPasses` put the task's other steps into passes, although the task could not start them. Those passes stayed open and kept all later ones closed.

Related: the steps of a canceled task stayed queued until their pass opened. And `joinPasses` opened the task's table under the lock of `SharedScans`, where a slow read stopped all scans, and an exception lost a core of the scheduler.

**Fix.** A step that starts without a pass counts as detached from its start. A task whose running steps are all detached, and which can start no other, is in no pass; it joins when one of them ends.
Cancellation takes a task out of its passes. The table is opened once, before the first step and outside the lock, and a failure there cancels the task.

**Test.** `SharedScansTest`: `finishesOtherTasksWhileAStepFromBeforeTheSharingIsBlocked`, `finishesACanceledTaskWhoseStepsWaitForAPass`, and an assertion on the lock in every task's runner.

**Cost.** A running task may join the passes one step later. Every scan task finds out at its start whether the cache protects its rows, and keeps that answer.

**Retest** (independent model tester, memory). 965 answers of shared scans were right beside five cursors and 613 timeouts, the slowest in 4.5 s.
