# KZ3: controllers and replicas stay in the zones that they started in

**Found by** reading, after KZ1.

**How it showed.** A topic that is created before a zone's Kafka node has registered gets two replicas in one zone, also during a cluster's first start. The loss of that zone then stalls it. A tester's topic that was created while a registered zone was down
did not show this in its one run.

**Cause.** Kafka places replicas once, over the brokers that it knows then. Controllers are fixed in a static quorum.

**Fix.** On the active controller's node, `ReplicaZones` reassigns a replica that shares its zone to the node with the fewest replicas in a zone without one. It moves only partitions whose replicas are all in sync, eight at a time, and never to a nearly full disk.
Kafka removes the old replica once the new one is in sync. Controllers stay where they are: the manual has the steps that move one, and the status warns of a zone with a majority.

**Test.** `ReplicaZonesTest`. Under Java and librdkafka producers, 12 partitions moved within 5 s of a third zone's start, and each of 18,833 records was stored once.

**Cost.** The copy's traffic. A manual assignment with two replicas in one zone is undone while another zone has none. If the target fails during a move, the partition keeps its three replicas and the move waits for it.

**A wrong guess.** A pending move has four replicas, so a dead target and an absent last leader seemed to prevent an election after a crash of all replicas. With separate processes, one of the other two
was elected: the last writable in-sync set decides when no count of logs does. Test: `LeaderElectionTest.electsAnInSyncReplicaWithoutTheLastLeaderAndTheTargetOfAMove`.

**Retest** (independent model tester, Kafka). Power failures, a crash and a rollback during moves lost and repeated no record. It found the regression N510 and the lead for N536.
