# N683: a stale follower's response skips a committed batch

**State.** Open.

**Found by** a model developer, in a test for [N740](bug-N740-stale-replica-hid-committed-batches.md). It was shown with fake brokers only.

**How it showed.** The trigger is that of N740, and an earlier batch is in the same response. The leader has `0:a 1:C 3:commit`, and the stale follower `0:a 3:commit 4:X`. The committed batch C is not read.

**Cause.** `HeaderConfirmation.countConfirmedHeaders` accepts each batch that two replicas have, even if one has another batch before it. It assumes that log compaction removes only what may be omitted.

**Failed attempt.** Ending the confirmed batches before the other replica's additional one keeps C. It also saves the aborted batch of a stale leader, which is now skipped
(`skipsATransactionalBatchBeforeAGapThatTheFollowerHasRemoved` failed), so it widens [N410](bug-N410-aborted-batches-of-a-follower.md). In both cases the leader has a transactional batch before a gap, and the follower lacks it.
A vote of three replicas could separate them, and was not tried.

**Test.** `CompactedReplicaTest.keepsACommittedBatchThatAStaleFollowerLacksWithinAResponse` is expected to fail.
