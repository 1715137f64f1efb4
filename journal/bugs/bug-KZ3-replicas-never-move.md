# KZ3: controllers and replicas stay in the zones that they started in

**Found by** reading, after KZ1. Open.

**How it showed.** A topic that is created before a zone's Kafka node has registered gets two replicas in one zone, also during a cluster's first start. The loss of that zone then stalls it. A tester's topic that was created while a registered zone was down
did not show this in its one run.

**Cause.** Kafka places replicas once, over the brokers that it knows then. Controllers are fixed in a static quorum.

**Fix.** None. The manual has the steps that move a controller and reassign partitions, and the status warns of a zone with a controller majority. A maintenance task like `ReplicationIncrease` could reassign such partitions; it was not built.

**Test.** `ReplicaZonesTest.movesAReplicaToAZoneThatJoinsAfterTheTopicWasCreated`, an expected failure.

**Cost.** None.
