# N17: no Kafka node could join after a restore on new machines

**Found by** an independent model tester, operator tools.

**Symptom.** An added Kafka node logged `INCONSISTENT_CLUSTER_ID` and never became ready, and `CREATE TABLE` then failed.

**Cause.** The restore brought back the registry of the old Kafka cluster, with whose id later disks were formatted.

**Fix.** That of E13: the running nodes replace such a registry with their own. For N4, clients also ignore registered brokers that
never joined this catalog as nodes, and an empty node that finds only such brokers begins a new Kafka cluster.

**Test.** `BrokerRegistrationTest`: `replacesTheRestoredRegistryOfAnEarlierKafkaCluster`, `keepsACloneAwayFromTheBrokersInItsRestoredRegistry`.

**Cost.** Three empty nodes that first start after the restore, under the old node ids, need `kafka.accept_data_loss` once.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of N17.
