# N189: with every Kafka disk empty, Kafka never started if brokers joined after the restore

**Found by.** An independent model tester, reviewing the fixes of N165 and N166.

**How it showed.** The catalog and all three Kafka disks of a one-controller cluster were lost, and two brokers started after the
restore. All three waited for each other.

**Cause.** Since N165 the controller rejoins the restored cluster, and then waited for other nodes to lead its partitions,
although all had reported an empty metadata log.

**Fix.** In a restored catalog, the only controller starts its broker once every node has reported an empty metadata log. It first
waits until no node answers with another cluster's disk, whose metadata log it would copy.

**Test.** `BrokerRegistrationTest.startsIfTheLastBrokerReturnsEmptyAfterTheRestore`.

**Cost.** Kafka serves only once the last broker of the backup has started.

**Retest** (independent model tester, Kafka and ingest). Three empty disks with a moved controller recovered, but after an earlier restore one start
without the disks kept Kafka down when they returned (N197).

**Retest** (independent model tester, operator tools). With the catalog and all three Kafka disks empty, the controller killed after the
restore and the brokers started 8 s apart, Kafka started and ingest continued after RESUME INGEST with every saved row.
