# C9: a partition's first range skips earlier records

**Found by.** An independent model tester, recorded histories; another, operator tools.

**How it showed.** 0 of 200 rows in a new striped partition, 150 of 200 after offsets of an added partition expired, and
1,000 of 2,000 after a writer was paused through a restore. The state was `running`.

**Cause.** The catalog accepted any start offset for a partition without a position, and each writer took the earliest
offset that it saw.

**Fix.** A writer commits the start offsets by compare-and-set before it reads. The first commit covers all partitions,
so a later partition starts at 0. The catalog refuses a writer's range without a position, and a session whose position
vanished restarts.
CREATE TABLE stores the earliest offsets of a user's topic, so an expiry before the first read stops the partition.

**Test.** `StartOffsetTest`, `StartPositionTest`.

**Cost.** A flag in each logged range: old log entries lack it and replay as before, and writers of the earlier version
stay unchecked. If a partition of a user's topic has no leader at CREATE TABLE,
the table starts only once all have one.

**A failure that the fix caused.** `SmallFilesTest` once got 239,961 of 240,000 rows. Positions now appeared before a broker
had created the partitions, so the producer started early, and its first batch failed for good with an out-of-order sequence.
CREATE TABLE, added partitions and start positions now wait for each leader
(`SourceTopicsTest.returnsOnlyAfterTheBrokerHasCreatedEveryNewPartition`).

The start offsets first appeared in `system.snapshots` as an `alter` that nobody had run, which made the check of C26 miscount. They are now an empty `append`.

**Retest** (independent model tester, Kafka and ingest). An expiry before the first read stopped the partition, but with kafka_start = 'earliest', or
a topic re-created before the first read, 50 of 100 records were missing without an error (N71).
