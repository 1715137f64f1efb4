# N202: `RESUME INGEST` repeats every row after an upgrade of the user's Kafka

**Found by.** An independent model tester, Kafka and ingest.

**How it showed.** After an upgrade from Kafka 2.6.3 to 2.8.2, or of `inter.broker.protocol.version` from 2.7, every table stopped as
re-created. `RESUME INGEST` gave 2,100 rows for 1,100 records.

**Cause.** The upgrade gives existing topics an id. The committed zero id means unknown, but is compared like another topic's.

**Fix.** Open. Commit 27cb092f kept the positions if every log reached them. It passed the finder's script, but silently skipped records
after a move to a new cluster (N227), and was reverted. The stored positions are the same in both cases; telling them apart needs Kafka's
cluster id, stored before the upgrade. By reading, deleting the records below each position before `RESUME INGEST` avoids the duplicates.

**Test.** `ReturningTopicTest.keepsThePositionsInATopicThatAKafkaUpgradeGaveAnId`, which is expected to fail.

**Cost.** None.

**Retest** (independent model tester, import and ingest). The finder's script passes for 2.6.3 to 2.8.2 (--protocol not run). A move from
2.6.3 to a new cluster now skips records that the previous release saved: N227.

**Later.** Closed by [source-positions.md](../design/source-positions.md).
