# N485: in a transaction, `kafka_start = 'latest'` skipped the records before `COMMIT`

**Found by.** An independent model tester.

**How it showed.** A record that was produced after `CREATE TABLE` returned, and before the `COMMIT`, was not in the table.

**Cause.** All work on topics ran at the commit.

**Fix.** The statement lists the end offsets, and the commit treats them as stated offsets. If the topic was created or replaced in between, the table starts at offset 0 (N542).

**Test.** `SourceTopicTest.startsAtTheEndThatTheStatementSawBeforeItsCommit`, `refusesTheCommitIfRecordsAfterTheStatementWereDeleted`.

**Cost.** The offsets are listed twice. The commit fails if a trim or retention has deleted records that arrived after the statement. It still does not wait for a running trim:
if that deletes them, the table stops and names them, and a refusal would not save them either.

**Retest** (independent model tester, sources). It held with savepoints, renames and missing topics. It found the gap N542.
