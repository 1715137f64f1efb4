# N150: a follower's corrupt base offset duplicated a saved batch of a compacted topic

**Found by.** An independent model tester, in the fix of N93.

**How it showed.** The table had saved offsets 0 to 3, compaction kept 0, 1 and 6, and one follower had offset 1 at 5. Its row
was saved again.

**Cause.** The reader recognized a moved batch only by the checksum of the batch at the offset before its position, which
compaction usually has removed at a gap. A running session knew only the last batch that it had read.

**Fix.** At every gap, the reader searches each compared replica for its last batch before the position
(`HeaderProbe.Predecessor`): backwards in growing steps, then by bisection if a response ends before the position. Two replicas
that have the same batch on different sides of the position do not confirm each other, so a third decides.

A first attempt counted the batch that the search found as already read. `CorruptBatchTest` showed that this skips an unread batch
whose base offset was lowered.

**Test.** `BatchFetcherTest.outvotesAReplicaWhoseBatchMovedAcrossThePosition`,
`stallsIfTwoReplicasHaveABatchOnDifferentSidesOfThePosition` and
`rejectsAnAlreadyReadBatchInAGapThatAppearsDuringASession`.

**Cost.** With `kafka_allow_compacted`, a response that starts after a gap takes at least two more fetches from each compared
replica. With only two readable replicas, such corruption stalls the partition.

**Limit.** The moved batch is still accepted if the intact replica has removed it, or rewritten it to another checksum. By reasoning,
not run: with two readable replicas, a batch that is lowered into a gap and ends exactly at a new session's position counts as read.

**Retest** (independent model tester, Kafka and ingest). With a new seed, one base offset flip in each of 200 compacted partitions gave no wrong or
incomplete partition, and intact compacted topics with one to three replicas were read exactly, at twice the fetched bytes of f1b6ba5.
