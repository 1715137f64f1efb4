# N59: a corrupt batch header stalled a partition

**Found by.** An independent model tester, as two leads: a flipped leader epoch with a crash of all nodes, and a flipped magic byte.

**How it showed.** Of 26 single-bit flips on the leaders of a three-node cluster, two in a base offset blocked producers for the 100 s watched.
After a flipped epoch and a crash of all nodes, the followers were not in sync again within 3 minutes. The magic byte's stall did not repeat on three nodes.

**Cause.** The checksum omits these fields, so Kafka served them to followers and rebuilt its epoch checkpoint from them.

**Fix.** A node restores them before either happens; see [N35](bug-N35-corrupt-batch-header.md). The same flips, live, with a failover and with a crash of all nodes,
then left every row saved once.

**Test.** `CorruptBatchTest.keepsAllRecordsWhenAllNodesCrash` and `restoresTheCorruptHeadersOfTheOnlyReplica`.

**Cost.** That of N35.

**Retest** (independent model tester, Kafka and ingest). Three times under load, header bits were flipped in every partition of one node and all Kafka
nodes were killed; each time the cluster started and no partition stalled.
