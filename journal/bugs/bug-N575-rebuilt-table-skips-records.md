# N575: a table that was rebuilt in one transaction skipped its topic's records

**Found by.** An independent model tester of N550's fix. 53112ab3 has it too.

**How it showed.** After `RENAME c TO c_old; CREATE TABLE c ... kafka_topic = 'c'; DROP TABLE c_old` in one transaction, the new table had 1 of 4 records.

**Cause.** A drop stores its end offsets under the table's committed name, outside the batch, and the new table of that name started after them.

**Fix.** That of [N576](bug-N576-failed-drop-skips-records.md): the table starts at offset 0. The first fix refused such a `CREATE TABLE` without `kafka_start`.

**Test.** `SourceTopicTest.readsAllRecordsUnderTheOldNameOfATableWithADrop`, which replaces the test of the refusal, and `TableHistoryTest`.

**Retest** of the first fix (independent model tester, last fixes). None of 21 DDL sequences lost rows. It found the regression N585.
