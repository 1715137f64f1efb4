# LS14: log compaction hides a rollback

**Found by.** An independent model tester.

**How it showed.** A user's Kafka rolled back and reused its offsets and leader epoch. Log compaction then removed the batch at the table's
last offset. 99 records below it were skipped, and the partition was `running`.

**Cause.** A missing last batch passed the check of the fingerprint, because that is also what an intact compacted log shows.

**Fix.** A position also holds the highest timestamp of the batches read since some offset (`ReadSpan`). If the last batch is missing, the
fetcher searches for the batch before it. One that is newer than all that were read was never read, so the partition stops.

Comparing with the last batch's timestamp needs no stored state, but would stop intact topics whose producers' times interleave. The first
version added only the last batch of each response to the fetcher's span; the unit test found that.

**Test.** `ReadSpanTest.checksTheEarlierBatchesIfLogCompactionRemovedTheLastOne`.

**Cost.** A position grows by about 70 bytes of JSON. The new field is absent from old positions, which are checked as before until they
advance. A stripe's span starts with the stripe.

**Remainder.** If retention removed the last batch, no earlier one is left, so the log equals an intact one. So does a log whose new records
have no later timestamp than the lost ones, or whose new records below the position were all compacted. One record from the future has
the same effect until the span starts again. These are cases of N35.

**Retest** (independent model tester). The rollback stopped the partition, and the resume lost nothing. Three brokers under restarts and 3.3
million striped records had no stop. But a clean leader change stopped an intact topic if the new leader's cleaner was a pass behind: the span
came from batches whose newest records the first replica had removed. A span now starts again after a gap or a rewritten batch. That also
ends an older false stop, at a replica that had not compacted the last batch at all. Tests: `acceptsAReplicaThatIsLessCompacted`,
`acceptsANewerBatchInAGapOfTheReplicaThatWasRead`.

**No fix exists for the remainder.** A reader learns of a log only by the topic id, the leader epochs, and the offsets and batches that it still has. A rollback
that reuses the epoch changes none of these but the batches. After retention has removed all below the position, an intact log gives the same responses, so a
reader that stops for one stops for both, and that is every idle partition of a topic with retention. For the compacted case the reader would need
a checksum of every record that it has read. Expected to fail: `ReadSpanTest.reportsARollbackThatLeftNoNewerBatchBelowThePosition`.
