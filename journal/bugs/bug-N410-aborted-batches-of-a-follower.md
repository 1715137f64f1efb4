# N410: a table on a compacted topic saves aborted records that only one replica has

**State.** Fixed for one stale replica among three readable ones. Open with fewer, or with a stale majority.

**Found by.** An independent model tester.

**How it showed.** A follower was down while a transaction aborted, and until the leader's cleaner had removed its records and its marker. Each later table had all 100 aborted records.

**Cause.** Kafka leaves such a follower with the records and no marker. A gap in the leader's log moves the fetch to a follower, whose additional batches are
accepted as not yet compacted. The producer's next commit marker then confirms them. If that replica is the leader, Kafka gives the records to every consumer.

**Failed attempt.** A transactional batch was made invisible if another replica's response passed over it. That stopped partitions without any fault
([N544](bug-N544-superseded-batch-taken-for-aborted.md)) and omitted committed records after one flipped bit ([N543](bug-N543-raised-base-offset-hid-batches.md)), so it was reverted.

**Second failed attempt.** A transactional batch was omitted only if another replica's response proved, against any one corrupt header, that log compaction had removed it. The premise was that a removed batch is aborted or superseded.
But the stale replica's cleaner takes the aborted records for committed, and removes the committed ones with their keys. The table then had no row for those keys ([N740](bug-N740-stale-replica-hid-committed-batches.md)), so this was reverted too.

**Fix.** A transactional batch before a gap is read if at least half of the in-sync replicas have it, and omitted if a majority has removed or aborted it.
[N683](bug-N683-stale-follower-skips-committed-batch.md) describes the vote, its cost and its tests.

**Test.** `CompactedReplicaTest.hidesATransactionalBatchThatAnotherReplicaHasRemoved` and `hidesATransactionalBatchThatOnlyTheLeaderHas` have two replicas, and are expected to fail. Its `keeps...` tests cover the losses of both failed attempts.

**Two replicas, or a stale majority, cannot tell.** One side has a transactional batch before a gap, and the other lacks it. That is also the state of intact replicas
after one cleaner has removed a superseded batch. Stopping there was N544, and omitting the batch was N740. N683 has the argument against stopping on conflicting evidence.

**No reader of one replica can tell.** That replica has batch X, a gap, and then batch T and a commit marker of the same producer.

- If X and T have one producer epoch, a committed transaction of both leaves the same bytes after compaction has removed other producers' records from the gap.
- If T has a later epoch, so does a committed X whose marker Kafka did not write (N186), before such a gap. Omitting X would lose it.

`CompactedReplicaTest.hidesATransactionalBatchWhoseMarkerTheOnlyReplicaMissed` is expected to fail.
