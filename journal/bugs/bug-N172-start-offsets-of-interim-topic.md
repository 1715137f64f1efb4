# N172: a re-created table took its start offsets from an interim topic

**Found by.** An independent model tester, Kafka.

**How it showed.** A writer first saw the table while the only Kafka node ran without its disk. When the disk returned, the table
read the dropped table's records.

**Cause.** The positions had the topic id of `CREATE TABLE`, but the offsets of the current topic.

**Fix.** Both come from the topic of `CREATE TABLE`.

**Test.** `ReturningTopicTest.startsAfterDroppedRecordsAlthoughAWriterFirstSeesAnotherTopic`.

**Cost.** None.

## A table that was created on the interim topic

**How it showed.** `RESUME INGEST` on the original topic read it from its start, dropped records included.

**Cause.** `DroppedRecords` covers one topic id, `RESUME INGEST` ignored it, and `ReplacedPositions` were deleted with their table.

**Fix.** `DROP TABLE` stores the positions in each other topic that LogLake created (`ingest/inherited_positions/`). A table that has
not read a topic itself resumes at those or at `DroppedRecords`, unless it has `kafka_start = 'earliest'`. The only Kafka node lowers
them if its log is shorter, as in [N171](bug-N171-truncation-check-ignores-topic-id.md).

**Test.** `ReturningTopicTest.resumesAfterDroppedRecordsInATopicThatReturns` and `resumesAfterTheRowsOfATableThatWasDroppedOnAnInterimTopic`.

**Cost.** One permanent catalog property for each replaced topic of a dropped table.

**Limit.** Unsaved records in the absent topic become rows of the new table, as after a `DROP TABLE` while Kafka is down.

**Retest** (independent model tester, operator tools). A re-created table with added partitions, first seen by a writer while the Kafka disk was away,
got only its own 100 records.

**Retest** (independent model tester, operator tools). A table was dropped and re-created five times across three swaps between the only
Kafka node's original and interim disks, with added partitions, a catalog restore and RESUME INGEST in between. Each table had exactly its
own records (6 checks).
