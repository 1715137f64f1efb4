# C8: a grown Kafka cluster lost its topics with its first disk

**Found by** an independent model tester, operator tools.

**Symptom.** After growth from one node to three, emptying the first disk deleted a three-replica topic with 1,000 acknowledged records.

**Cause.** The first node stayed the only controller and started with an empty metadata log, so the others discarded their replicas.
Topics from before the growth also kept one replica.

**Fix.** Every broker replicates the metadata log. An outdated only controller waits for all of them, copies the longest, starts its
controller, and starts its broker once the others lead its partitions. `ReplicationIncrease` raises every topic to three replicas
with two in sync; the third node is ready when it has its copies. Refusing the growth would have left existing clusters exposed.

**Test.** `ReplicaRecoveryTest.keepsTheTopicsOfAGrownClusterWhenItsOnlyControllerLosesItsDisk`.

**Cost.** Growth copies the backlog. The controller count still cannot change, so ingest needs the first node. A metadata record that
no broker had fetched when the disk failed is lost. `KafkaInstance` uses server classes that are not Kafka's public API.

**Retest.** A new independent model tester (Kafka and writers) found no new bug in a brief trial, which may not have covered every part of C8.
