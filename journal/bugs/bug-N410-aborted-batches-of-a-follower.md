# N410: a table on a compacted topic saves aborted records that only one replica has

**State.** Fixed where another replica shows the removal; otherwise open.

**Found by.** An independent model tester.

**How it showed.** A follower was down while a transaction aborted, and until the leader's cleaner had removed its records and its marker. Each later table had all 100 aborted records.

**Cause.** Kafka leaves such a follower with the records and no marker. A gap in the leader's log moves the fetch to a follower, whose additional batches are
accepted as not yet compacted. The producer's next commit marker then confirms them. If that replica is the leader, Kafka gives the records to every consumer.

**Failed attempt.** A transactional batch was made invisible if another replica's response passed over it. That stopped partitions without any fault
([N544](bug-N544-superseded-batch-taken-for-aborted.md)) and omitted committed records after one flipped bit ([N543](bug-N543-raised-base-offset-hid-batches.md)), so it was reverted.

**Fix.** `RemovedBatches` omits a transactional batch that log compaction has provably removed from another replica. It was then aborted or superseded, and either may be omitted. Proof is one response, with valid checksums, that has

- the batch without its records, or
- an earlier batch, two later ones, and none with the batch's producer, epoch and sequence number.

No single corrupt base offset forges the second: a raised batch would be the only later one, and a lowered one keeps its sequence number and follows the earlier batch. That excludes N543.
The batch has a state of its own, from which `OpenTransactions` takes no outcome, which excludes N544. If a gap follows a batch before its marker is known, the followers are asked even if the leader's response has no gap, so a stale leader is covered too.

**Test.** `CompactedReplicaTest.hidesATransactionalBatchThatAnotherReplicaHasRemoved`, `hidesATransactionalBatchThatOnlyTheLeaderHas`, `keepsATransactionalBatchBeforeAGapThatNoReplicaHasRemoved`, and `OpenTransactionsTest.takesNoOutcomeFromABatchThatAnotherReplicaHasRemoved`.
The test batches now have distinct sequence numbers, as real ones do.

**Cost.** With `kafka_allow_compacted`, transactional batches shortly before a gap are fetched from a second replica.

**Open.** The records still become rows if no other replica is readable, or if none returns such a response: the removed batches begin its log, a segment ends beside them, or fewer than two batches follow.
Fewer conditions would turn one flipped bit into a silent loss.

**No reader of one replica can tell.** That replica has batch X, a gap, and then batch T and a commit marker of the same producer.

- If X and T have one producer epoch, a committed transaction of both leaves the same bytes after compaction has removed other producers' records from the gap.
- If T has a later epoch, so does a committed X whose marker Kafka did not write (N186), before such a gap. Omitting X would lose it.

`CompactedReplicaTest.hidesATransactionalBatchWhoseMarkerTheOnlyReplicaMissed` is expected to fail.
