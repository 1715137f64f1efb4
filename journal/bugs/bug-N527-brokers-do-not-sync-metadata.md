# N527: brokers do not sync their metadata log

**Found by** an independent model tester.

**How it showed.** Three Kafka nodes with one controller lost power soon after a `CREATE TABLE`, and the controller returned with an empty disk. The brokers had all 340 acknowledged records, but their metadata logs ended before the topic, so it was lost.

**Cause.** Kafka syncs a follower's metadata log only on a controller. The recovery of an only controller relies on the brokers' copies.

**Fix.** `WitnessRaftLog` syncs each append on a node that is no controller, before the broker applies it.

**Test.** `KafkaInstanceTest.syncsTheMetadataLogOfABrokerBeforeItServesATopic`.

**Cost.** One fsync for each metadata fetch on such a node, two a second in an idle cluster.
