# N37: a corrupt batch length stopped Kafka's replication silently

**Found by** an independent model tester of ingest, who first attributed the stall to the writer (N35).

**Symptom.** After one flipped bit in the length of a leader's last batch, 3,000 records were acknowledged with three in-sync replicas,
but only the leader stored them. Its restart lost them all.

**Cause.** The leader cannot seek past the batch. Kafka's `LocalLog.read` then returns no records and the log's end offset, which the
leader evidently takes for the follower's position.

**Fix.** Kafka nodes exchange their end offsets every 2 s. If a peer's shorter log has not grown, `LogRepair` validates the local segment
at that offset and overwrites corrupt batches with the peers' copies. Replication and ingest then continue.

**Test.** `CorruptBatchTest.fetchesAndReplicatesIntactBatchesDespiteACorruptHeader`.

**Cost.** One RPC to each Kafka node every 2 s, and one segment read for each position at which a replica stalls.

**Open.** Until the repair, about 4 s, acknowledged records have one replica, and a change of leader loses them. Closing that needs a change
in Kafka's read path. `replicatesARecordAfterACorruptLengthBeforeAcknowledgingIt` is expected to fail.
