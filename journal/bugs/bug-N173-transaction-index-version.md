# N173: a flipped version bit in a transaction index stalled a partition and then prevented every start

**Found by.** An independent model tester, reviewing the fix of N138.

**How it showed.** With one Kafka node, the partition stalled, and each restart exited with "Unexpected aborted transaction version".

**Cause.** Kafka throws at such an entry before the markers can replace its result, and does not rebuild the index for that error.

**Fix.** The only version is 0, so `TransactionIndexRepair` clears the bit before Kafka starts and after a leader's failed read.

**Test.** `CorruptBatchTest.fetchesTheCommittedBatchesDespiteACorruptTransactionIndex`.

**Cost.** A start reads every transaction index once more. A follower's index is repaired only when it leads or restarts.

**Retest** (independent model tester, Kafka and ingest). With three Kafka nodes, ten flips in the leaders' transaction indexes, three of them in a
version, changed no row before or after a restart.
