# N542: `kafka_start = 'latest'` committed although later records of a new topic or partition were deleted

**Found by.** An independent model tester, as a gap in the fix of N485.

**How it showed.** Between `CREATE TABLE` and `COMMIT`, the topic was created or got a partition, and Kafka deleted two of its three records. The commit succeeded without a notice.

**Cause.** The statement had no offset for that partition, and a partition without one starts at its earliest offset.

**Fix.** Such a partition starts at offset 0, so the commit fails if that record is deleted.

**Test.** `SourceTopicTest.refusesTheCommitIfRecordsAfterTheStatementWereDeleted`, for a new topic.

**Cost.** None.
