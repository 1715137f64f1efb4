# N70: a copied log tail blocked its partition for good

**Found by.** An independent model tester, Kafka.

**How it showed.** After staggered crashes of all nodes, up to 4 of 16 partitions kept one in-sync replica.

**Cause.** A node that had led an epoch without records copied a batch of the previous epoch to that epoch's start offset.
Followers then truncated and fetched it forever.

**Fix.** `LogTailRecovery` first removes the epoch checkpoint's entries at or after the log end. Kafka's recovery adds those
of the copied batches.

**Test.** `CorruptBatchTest.replicatesATailThatWasCopiedBelowAnEpochWithoutRecords`.

**Cost.** One fsync for each copied tail.

**Retest** (independent model tester, Kafka and ingest). The original case left all 16 partitions writable, and three staggered crashes of all nodes
under load left none stuck.
