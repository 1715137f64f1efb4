# N576: a failed `DROP TABLE` made a later table skip records

**Found by.** An independent model tester of N550's fix. 53112ab3 has it too.

**How it showed.** A transaction with `DROP TABLE c` failed. After `c` was renamed, a new `c` on its topic had 1 of 4 records.

**Cause.** The drop's end offsets are written before the commit, and outlive its failure.

**Fix.** If the table that they belong to still exists, `CREATE TABLE` needs `kafka_start`. If that table was dropped meanwhile under its new name, the new one still skips the records before the failed drop (from reading).

**Test.** `SourceTopicTest.requiresAStartUnderTheOldNameOfATableWithADrop`, which fails without the fix.

**Retest** (independent model tester, last fixes). The original case is refused. So was the remainder above, in one run.
