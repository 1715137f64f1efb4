# N413: a compacted partition stopped as truncated

**Found by.** An independent model tester.

**How it showed.** Log compaction removed all batches of the leader epoch of a table's position, and the partition was reassigned. It stopped with "Kafka truncated the log".

**Cause.** A replica that is built from a compacted log lacks that epoch, and reports a diverging one. Every such report counted as a truncation.

**Fix.** With `kafka_allow_compacted`, a report whose end offset is not below the position repeats the probe of the last batch without the epoch. The log continues the
position only if its next batch starts at or after it, in a later epoch. The usual search for a rollback below the position follows. The end offset alone does not
decide: an unclean leader's earlier epoch can extend beyond the position too.

**Test.** `CompactedReplicaTest.continuesIfLogCompactionRemovedTheLastEpoch`.

**Cost.** One more fetch. A position without the fingerprint of a batch still stops.

**Retest** (independent model tester, sources). The original case passes. No new case was tried.
