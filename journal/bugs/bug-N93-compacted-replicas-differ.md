# N93: an intact compacted topic stalled as corrupt

**Found by.** An independent model tester, in the fix of N35.

**How it showed.** A table with `kafka_allow_compacted` read nothing from a three-replica topic with a tombstone.

**Cause.** Confirmation required equal leading batches, with equal checksums, from two replicas. Each broker compacts its log
independently, and writes its own time into a batch as the delete horizon.

**Fix.** A batch is confirmed if another replica returned it anywhere in its response. It is also confirmed if that response
reaches past it, has no earlier or overlapping batch that this one lacks, and does not have its checksum at another offset.
Checksums of batches that compaction rewrote are not compared.

That accepted an already read batch whose corrupt base offset had moved it into the gap at the position. A batch that only one
replica has is now refused if it has the checksum of the batch before the position. Remembering that checksum was not enough, because
a writer mostly meets a gap after a restart, so a session that starts at a gap fetches that batch from each replica.

**Test.** `HeaderConfirmationTest.distinguishesLogCompactionFromCorruption` and
`rejectsAnAlreadyReadBatchWhoseBaseOffsetMovedIntoAGap`; `CorruptBatchTest.ignoresAFollowersCorruptBaseOffsetThatResemblesLogCompaction`.

**Cost.** One more fetch from each compared replica when a session starts at a gap. If the intact replica has compacted the moved batch
away too, the corrupt one holds its only copy, and the limit of [N35](bug-N35-corrupt-batch-header.md) applies.

**Retest** (independent model tester, Kafka and ingest). Ten tables, created on a compacted topic with tombstones and aborted transactions while Kafka
nodes were stopped, killed and emptied, had every latest record and no duplicate or aborted one.

**Retest** (independent model tester, Kafka and ingest). With one base offset bit flipped in each of 400 compacted three-replica partitions, none
stalled or skipped a record, but seven saved a batch twice (N150).
