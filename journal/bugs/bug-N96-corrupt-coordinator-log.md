# N96: a coordinator loaded a corrupt transaction log

**Found by.** An independent model tester, in the fix of N35.

**How it showed.** One bit flipped in a follower's `__transaction_state`, and that node became coordinator. An uncommitted
record became a row; once, a committed one was lost.

**Cause.** Coordinators read their log without a fetch and check no checksum. The transaction coordinator logs a parse error
and serves the state loaded so far.

**Fix.** `ValidatingReplicaManager.getLog`, through which coordinators get their log, repairs its headers and overwrites
batches with a wrong checksum with another node's copy. It blocks until the log is valid or the node no longer leads it.

**Test.** `CorruptBatchTest.repairsTheTransactionLogBeforeACoordinatorLoadsIt`.

**Cost.** A new coordinator checks its whole log first. If no running node has a copy, also because the others have compacted
the batch away, all transactions and imports that the node coordinates may wait for an operator (N109).

**Retest** (independent model tester, Kafka and ingest). A flipped key bit in a follower gave correct rows, and coordinators moved over compacted logs
and with the catalog down; on the only Kafka node, an irreparable batch blocked its intact partitions too (N109).
