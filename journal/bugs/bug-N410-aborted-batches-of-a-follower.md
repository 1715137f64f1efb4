# N410: a table on a compacted topic saves aborted records that only one replica has

**State.** Open.

**Found by.** An independent model tester.

**How it showed.** A follower was down while a transaction aborted, and until the leader's cleaner had removed its records and its marker. Each later table had all 100 aborted records.

**Cause.** Kafka leaves such a follower with the records and no marker. A gap in the leader's log moves the fetch to a follower, whose additional batches are
accepted as not yet compacted. The producer's next commit marker then confirms them. If that replica is the leader, Kafka gives the records to every consumer.

**Failed attempt.** A transactional batch was made invisible if another replica's response passed over it. That stopped partitions without any fault
([N544](bug-N544-superseded-batch-taken-for-aborted.md)) and omitted committed records after one flipped bit ([N543](bug-N543-raised-base-offset-hid-batches.md)), so it was reverted.

**Left to try.** Give such a batch a state of its own, which `OpenTransactions` ignores, and let only headers that both replicas have bound the removed range.
The first part alone turns N543 into a silent loss.

**Test.** `CompactedReplicaTest.hidesATransactionalBatchThatAnotherReplicaHasRemoved` and `hidesATransactionalBatchThatOnlyTheLeaderHas`, both expected to fail.
