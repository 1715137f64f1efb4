# N109: an irreparable transaction log blocks a node's intact partitions (open)

**Found by.** An independent model tester, in the fix of N96.

**How it showed.** One bit flipped in an old batch of `__transaction_state-0` on the only Kafka node. After a restart, the
transactional ids of all four partitions got `COORDINATOR_LOAD_IN_PROGRESS` until they timed out, while the node was ready. A start
with `kafka.accept_data_loss=true` served them, and the next start without it blocked again. Nothing was lost.

**Cause.** `ValidatingReplicaManager.getLog` blocks the transaction coordinator's only background thread, so the loads queued
after it never run. `kafka.accept_data_loss` neither removes nor rewrites the batch.

**Fix.** None; the manual describes the behavior. The fix of N96 stays, because that bug lost committed records. These changes
were checked against Kafka 4.4's `TransactionStateManager`, but not implemented:

- Throwing from `getLog` frees the thread and leaves the partition unserved. Kafka never retries the load, so the partition would
  stay blocked after a node with an intact copy returns.
- More threads, or requeuing the load, can reorder two loads of one partition, so that the older coordinator epoch is installed last.
- Recomputing the checksum under `kafka.accept_data_loss` would let other nodes take the corrupt batch for an intact copy.

Left to try: one ordered loader for each partition. It needs a replacement of Kafka's private scheduler, and concurrent repairs.

**Test.** `IrreparableTransactionLogTest.servesTheIntactPartitions` is expected to fail. `doesNotServeTheCorruptPartition`
passes, and constrains a fix.

**Cost.** None.
