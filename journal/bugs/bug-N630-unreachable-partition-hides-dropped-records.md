# N630: an unreachable partition hid the records of a dropped table

**Found by.** An independent model tester, by reading.

**How it showed.** In a test with an injected Kafka error, a table was renamed and dropped. While the only partition with records had no leader, `CREATE TABLE` with its first name was accepted without `kafka_start`, and would have read the dropped rows.

**Cause.** `hasRecordsOfUnknownTable` took the partitions that answered for all.

**Fix.** It needs the offsets of all partitions, and otherwise fails with `58030`.

**Test.** `TableHistoryTest.refusesATopicWhoseOnlyRecordsAreInAnUnreachablePartition`.

**Cost.** That error while a partition has no leader, for a topic that LogLake created and no table reads.

**Retest** (independent model tester, source topics). Only read.

**Retest** (independent model tester, operator's tools). With the only replica that had records killed, `CREATE TABLE` gave `58030`.
