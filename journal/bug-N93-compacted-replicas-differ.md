# N93: an intact compacted topic stalled as corrupt

**Found by.** An independent model tester, in the fix of N35.

**How it showed.** A table with `kafka_allow_compacted` read nothing from a three-replica topic with a tombstone.

**Cause.** Confirmation required equal leading batches, with equal checksums, from two replicas. Each broker compacts its log
independently, and writes its own time into a batch as the delete horizon.

**Fix.** A batch is confirmed if another replica returned it anywhere in its response. It is also confirmed if that response
reaches past it, has no earlier or overlapping batch that this one lacks, and does not have its checksum at another offset.
Checksums of batches that compaction rewrote are not compared.

**Test.** `HeaderConfirmationTest.distinguishesLogCompactionFromCorruption`.

**Cost.** In a compacted topic, a corrupt base offset that moves an already read batch into the gap at the position looks
like a batch that the other replica removed, so its rows repeat.
`HeaderConfirmationTest.rejectsAnAlreadyReadBatchWhoseBaseOffsetMovedIntoAGap` shows that and is expected to fail. The two
responses alone cannot decide it; a fix needs the checksums of the batches that were read before.

**Retest** (independent model tester, Kafka and ingest). Ten tables, created on a compacted topic with tombstones and aborted transactions while Kafka
nodes were stopped, killed and emptied, had every latest record and no duplicate or aborted one.
