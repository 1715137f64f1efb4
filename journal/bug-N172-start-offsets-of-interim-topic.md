# N172: a re-created table took its start offsets from an interim topic

**Found by.** An independent model tester, Kafka.

**How it showed.** A writer first saw the table while the only Kafka node ran without its disk. When the disk returned, the table
read the dropped table's records.

**Cause.** The positions had the topic id of `CREATE TABLE`, but the offsets of the current topic.

**Fix.** Both come from the topic of `CREATE TABLE`.

**Test.** `StartOffsetTest.startsAfterDroppedRecordsAlthoughAWriterFirstSeesAnotherTopic`.

**Cost.** None.

**Limit.** A table that is created on the interim topic and then resumed on the original one reads it from its start, dropped
records included. No fix was tried; it needs `DroppedRecords` for each topic id. Expected failure:
`StartOffsetTest.resumesAfterDroppedRecordsInATopicThatReturns`.
