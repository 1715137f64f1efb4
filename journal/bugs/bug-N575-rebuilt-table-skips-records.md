# N575: a table that was rebuilt in one transaction skipped its topic's records

**Found by.** An independent model tester of N550's fix. 53112ab3 has it too.

**How it showed.** After `RENAME c TO c_old; CREATE TABLE c ... kafka_topic = 'c'; DROP TABLE c_old` in one transaction, the new table had 1 of 4 records.

**Cause.** A drop stores its end offsets under the table's committed name, outside the batch, and the new table of that name started after them.

**Fix.** Such a `CREATE TABLE` needs `kafka_start`. Of the tester's 70 generated transactions, the four that were wrong are now refused, and no other is wrong.

**Cost.** A refusal where starting at offset 0 would be better. That needs the offsets to be stored in the batch, under the table's id, which would also end N576 and N577.

**Test.** `SourceTopicTest.requiresAStartUnderTheOldNameOfATableWithADrop`, which fails without the fix.

**Retest** (independent model tester, last fixes). None of 21 DDL sequences lost rows. It found the regression N585.
