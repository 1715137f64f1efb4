# N202: `RESUME INGEST` repeated every row after an upgrade of the user's Kafka

**Found by.** An independent model tester, Kafka and ingest.

**How it showed.** After an upgrade from Kafka 2.6.3 to 2.8.2, or of `inter.broker.protocol.version` from 2.7, every table stopped as
re-created. `RESUME INGEST` gave 2,100 rows for 1,100 records.

**Cause.** The upgrade gives existing topics an id. The committed zero id means unknown, but was compared like another topic's.

**Fix.** If exactly one of the two ids is zero and every log reaches its position, `RESUME INGEST` replaces only the id, and LogLake keeps
owning a topic that it created. Continuing without the statement was rejected: brokers can disagree about the id during a rolling upgrade.

**Test.** `ReturningTopicTest.keepsThePositionsInATopicThatAKafkaUpgradeGaveAnId`. The finder's script passes for both upgrades.

**Cost.** Each table still needs one `RESUME INGEST`. A topic that is re-created before that statement, and grows past every position,
passes for the old one, as it does on Kafka before 2.8.

**Limit** (by reasoning). A table that is dropped before that statement leaves a topic that counts as the user's, so its successor reads
the records that remain.
