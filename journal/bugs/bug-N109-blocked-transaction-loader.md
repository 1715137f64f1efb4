# N109: an irreparable transaction log blocked a node's intact partitions

**Found by.** An independent model tester, in the fix of N96.

**How it showed.** One bit flipped in an old batch of `__transaction_state-0` on the only Kafka node. After a restart, the
transactional ids of all four partitions got `COORDINATOR_LOAD_IN_PROGRESS` until they timed out, while the node was ready. A start
with `kafka.accept_data_loss=true` served them, and the next start without it blocked again. Nothing was lost.

**Cause.** `ValidatingReplicaManager.getLog` blocks the transaction coordinator's only background thread, so the loads queued
after it never run. `kafka.accept_data_loss` neither removes nor rewrites the batch.

**Fix.** `CoordinatorScheduler` runs the loads of each partition in order on a thread of their own. It replaces the private
schedulers of the transaction coordinator and of the group coordinator, whose loader had the same single thread. Rejected:

- Throwing from `getLog` frees the thread and leaves the partition unserved. Kafka never retries the load, so the partition would
  stay blocked after a node with an intact copy returns.
- More threads, or requeuing the load, can reorder two loads of one partition, so that the older coordinator epoch is installed last.
- Recomputing the checksum under `kafka.accept_data_loss` would let other nodes take the corrupt batch for an intact copy.

**Test.** `IrreparableTransactionLogTest`.

**Cost.** Up to eight more threads on a Kafka node, and reflection on Kafka's fields: an incompatible version fails at startup.
The ids of the corrupt partition still wait, because serving them could lose committed records (N96).

**Retest** (independent model tester, Kafka and ingest). With a corrupt batch in another partition of the transaction log, only two of eight
transactional ids waited, and the node stopped promptly.
