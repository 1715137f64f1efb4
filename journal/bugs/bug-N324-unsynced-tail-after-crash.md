# N324: a batch that a crashed Kafka never synced was acknowledged as durable

**Found by** an independent model tester, who delayed the fsync with strace.

**How it showed.** The only Kafka node was killed between a write and its fsync. After the restart it acknowledged the producer's retry, and a power failure then left 100 of 200 acknowledged records.

**Cause.** Recovery reads the batch from the page cache, and a recognized retry appends nothing, so nothing synced it.

**Fix.** After an unclean stop, `LogDirectory.syncAfterCrash` syncs every segment and directory, the metadata log's too, before Kafka starts.

**Test.** `CheckpointRepairTest.syncsTheSegmentsOfACrashedRun`, and the tester's script.

**Cost.** One fsync for each segment and partition after a crash.
