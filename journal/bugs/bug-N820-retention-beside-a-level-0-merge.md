# N820: retention drops part of a day while a level-0 merge runs

**State.** Fixed. It was a remainder of WA10, and 53112ab3 has it.

**Found by.** An independent model tester, in a recorded history of 344,800 records and 17 faults at 5338cecd. It was that history's only violation.

**How it showed.** Without a fault, an expired day of 1,500,010 rows had 1,500,000 for about 8 s, in three of four tables. Only expired rows are affected.

**Cause.** `CompactionPlanner.planRetention` left out the level-0 files that a merge held, so it did not wait for that merge. The wait needs a bound, or a stream of late rows could stop retention.

**Fix.** Retention waits for level-0 merges too. Meanwhile no new merge gets an expiring file, and the check repeats in each planning round, so the wait ends with the merges that were running.
With real processes, three of three tables showed a part of the day before the fix and none after it.

**Test.** `RetentionTest.dropsAWholeDayWhileAMergeHoldsSomeOfItsLevel0Files`, `dropsADayAsSoonAsItsLevel0MergeEndsWhileLateRowsKeepArriving`.

**Cost.** A day expires later by the rest of that merge. As before, partly expired level-0 files that together exceed the target file size are left for the check after their merge.

**Retest** (independent model tester, clocks). With 1,323,000 records, 10% of them late, 15 deletions and a paused writer, none of 263 polls saw on-time rows dropped partly or early.
