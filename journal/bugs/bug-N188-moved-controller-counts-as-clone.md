# N188: a replacement controller at a new address overwrote the restored registry

**Found by.** An independent model tester, reviewing the fixes of N165 and N166.

**How it showed.** As N165, with the old `node.id` at a new address: the two intact brokers were refused, and 1,015 saved rows
were missing.

**Cause.** A cluster counted as a clone unless a Kafka node of the backup had joined with both its id and its address.

**Fix.** With one controller and several brokers, the catalog property `ingest/kafka_addresses/<cluster id>/` holds the RPC
addresses of all nodes. A restored cluster is no clone if a Kafka node has an id of the backup and any node has one of those
addresses. Comparing ids alone was rejected: a clone with the same ids would wait for the original's brokers, or copy their
metadata log.

**Test.** `BrokerRegistrationTest.rejoinsTheRestoredClusterFromANewAddress` and `detectsACloneWithTheSameNodeIds`.

**Cost.** If a broker of the backup is gone for good, a moved controller now needs `kafka.accept_data_loss`, like one at its old
address. If every running node has a new address, or the backup is from a version without the property, the cluster cannot be
distinguished from a clone, and the intact brokers must start before the restore, as the manual says.

**Retest** (independent model tester, Kafka and ingest). With a moved, emptied controller that started before or after the restore, and brokers that
started last, every acknowledged record returned.

**Later.** Closed by [explicit-restore.md](../design/explicit-restore.md), which replaces the open parts and tests above.
