# N127: a follower's lowered base offset skipped a batch of a compacted topic

**Found by.** A model developer, reading the fix of N93.

**How it showed.** With `kafka_allow_compacted`, a session that started at a batch whose base offset was lowered on a follower
skipped that batch, although the leader had returned it.

**Cause.** The follower's seek passes over the batch. The rest of its response equalled the leader's, which confirmed it as that of
a replica that had compacted further.

**Fix.** A response that starts after another replica's first batch is accepted only if a third replica agrees, or after the other
replica was asked again.

**Test.** `HeaderConfirmationTest.asksAgainBeforeSkippingABatchOfAnotherReplica` replaces the case "cleaned further", which expected
the skip; `CorruptBatchTest.ignoresAFollowersCorruptBaseOffsetThatResemblesLogCompaction`.

**Cost.** One more fetch where a follower has compacted further than the leader.

**Retest** (independent model tester, Kafka and ingest). Random base offset flips on leaders and followers of 200 compacted partitions skipped no
batch, and intact compacted topics were read exactly, also with one follower unreachable.
