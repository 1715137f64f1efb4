# N410: a table on a compacted topic saved aborted records that only a follower had

**Found by.** An independent model tester.

**How it showed.** A follower was down while a transaction aborted, and until the leader's cleaner had removed its records and its marker. Each later table had all 100 aborted records.

**Cause.** Kafka leaves such a follower with the records and no marker. A gap in the leader's log moves the fetch to a follower, whose additional batches were
accepted as not yet compacted. The producer's next commit marker then confirmed them.

**Fix.** A transactional batch is invisible if another replica's response passes over it: it was aborted or superseded. A replica also passes over a batch with a corrupt,
lowered base offset, so the batch stays visible if that replica returned its checksum at any offset.

**Not covered.** If that replica is the leader, Kafka gives the records to every consumer. Only a gap in the same response makes the writer ask another replica.

**Test.** `CompactedReplicaTest.hidesATransactionalBatchThatAnotherReplicaHasRemoved`, and `keepsATransactionalBatchWhoseBaseOffsetAnotherReplicaHasLowered` for the exception.

**Cost.** A committed record that one replica has compacted away is no longer taken from another. `kafka_allow_compacted` accepts that loss.
