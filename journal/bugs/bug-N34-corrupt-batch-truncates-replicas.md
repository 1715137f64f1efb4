# N34: one corrupt batch and a crash truncated all Kafka replicas

**Found by** an independent model tester of ingest.

**Symptom.** One bit flips in a leader's active segment, and all Kafka nodes crash. Afterwards 300 of 1,000 acknowledged rows exist,
and the partition is `running`.

**Cause.** `LogTailRecovery` walked batch headers without their checksums, so the log looked complete. Kafka's recovery then truncated it
at the corrupt batch, Kafka elected this last leader, and the intact followers truncated too.

**Fix.** Before Kafka starts, `LogRepair` validates what Kafka will read, and overwrites a corrupt batch with a peer's copy.
Truncating and copying the tail would be simpler, but would discard later batches that no running peer has. It remains the fallback,
and now also works if the peers have trimmed the corrupt batch. The same mistake was in two more places: a peer sent corrupt tails, and
after a clean stop Kafka took its end offset from unchecked headers.

**Test.** `CorruptBatchTest`: the `keeps...` tests and `waitsForTheOnlyIntactCopy`.

**Cost.** After a crash, the segments that Kafka recovers are read twice. A crashed node with a complete but corrupt batch that no running
peer has waits for all Kafka nodes, or for `kafka.accept_data_loss`. One new RPC; a node without it counts as absent.

**Limit.** A length field that points past the end of the file looks like an interrupted write, so the node does not wait for an absent
peer. That is the open part of [N12](bug-N12-kafka-rollback-within-generation.md).

**Retest** (independent model tester, Kafka and ingest). Five times under transactional load, all Kafka nodes were killed and a bit was flipped in a
recent batch of each data and transaction-state partition of one node; no record was lost or repeated.
