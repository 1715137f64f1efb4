# N37: a corrupt batch length stopped Kafka's replication silently

**Found by** an independent model tester of ingest, who first attributed the stall to the writer (N35).

**Symptom.** After one flipped bit in the length of a leader's last batch, 3,000 records were acknowledged with three in-sync replicas,
but only the leader stored them. Its restart lost them all.

**Cause.** The leader cannot seek past the batch. Kafka's `LocalLog.read` then returns no records and the log's end offset, which the
leader takes for the follower's position.

**Fix.** Kafka nodes exchange their end offsets every 2 s. If a peer's shorter log has not grown, `LogRepair` validates the local segment
at that offset and overwrites corrupt batches with the peers' copies. Replication and ingest then continue.

That left about 4 s in which acknowledged records had one replica. `ValidatingReplicaManager` closes them: it records a follower's position
only if the seek did not end past the requested offset, and returns an error instead of records that follow an irreparable batch. Clamping the
position was rejected, because Kafka completes an offset without a file position by the same seek.

**Test.** `CorruptBatchTest.replicatesARecordAfterACorruptHeaderBeforeAcknowledgingIt`.

**Cost.** One RPC to each Kafka node every 2 s, and one segment read for each position at which a replica stalls. Producers wait for that
repair, unless the leader [restores the header itself](bug-N35-corrupt-batch-header.md). The subclass reads one private field of Kafka, so a Kafka
upgrade must check it.

**Retest** (independent model tester, Kafka and ingest). Sixteen producers ran through 14 kills, pauses and emptied disks with trimming, and no record
was lost or repeated; with one-second segments and a compacted topic, all replicas returned to the in-sync set after six faults.
