# N80: a partition that a rollback removed was not stopped

**Found by.** An independent model tester, Kafka.

**How it showed.** Once the partition was added again, its first 100 records were skipped.

**Cause.** The only Kafka node checked only partitions that had a directory.

**Fix.** It checks every partition of a topic that still exists. `system.ingest_partitions` listed only the topic's partitions,
and now includes each one that the table has read.

**Test.** `LogDirectoryTest` and `StartOffsetTest.listsAStoppedPartitionThatTheTopicLacks`.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). After a rollback removed a partition, RESUME INGEST and adding it again saved all 500 rows;
the missing partition was not shown as stopped meanwhile.

**Retest** (independent model tester, Kafka and ingest). A partition that a rollback removed was listed as stopped, and all 500 rows were saved after
it was added again.
