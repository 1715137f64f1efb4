# N820: retention drops part of a day while a level-0 merge runs

**State.** Open; no fix was tried. It is a remainder of WA10, and 53112ab3 has it.

**Found by.** An independent model tester, in a recorded history of 344,800 records and 17 faults at 5338cecd. It was that history's only violation.

**How it showed.** Without a fault, an expired day of 1,500,010 rows had 1,500,000 for about 8 s, in three of four tables. Only expired rows are affected.

**Cause.** `CompactionPlanner.planRetention` leaves out the level-0 files that a merge holds, so it does not wait for that merge. The wait needs a bound, or a stream of late rows could stop retention.

**Test.** `RetentionTest.dropsAWholeDayWhileAMergeHoldsSomeOfItsLevel0Files` is expected to fail.
