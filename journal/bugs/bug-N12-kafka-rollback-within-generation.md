# N12: a slightly older Kafka disk truncated the other replicas

**Found by** the model that wrote the recovery, as a gap; reproduced in a test with the fix.

**Symptom.** All replicas crash, and one disk returns as it was less than two seconds earlier, or from any time in a catalog outage.
If that node led last, the others truncate acknowledged records.

**Cause.** The disk's generation equals the catalog's, and Kafka elects the last leader whatever its log holds.

**Fix.** Such a disk looks like a slow follower's, so no detection can work, and nodes that waited for each other's longer logs would
deadlock. After any crash, `LogTailRecovery` appends the batches with which a peer's log continues the local one, before Kafka starts.

**Test.** `ReplicaRecoveryTest.keepsRecordsAfterARollbackThatTheGenerationDoesNotShow`.

**Cost.** After a crash, a node reads the last segment's batch headers of each partition, and waits 5 to 15 s for an absent peer.

**Open.** The records are still lost if their only other holder is absent then, or if the topic was created after the copy. The two
running nodes then look exactly as if the records had never been written. Waiting for the third would end the promise that two nodes
of three suffice. `keepsRecordsAfterSuchARollbackWhileTheirOnlyOtherHolderIsDown` is expected to fail.

**Later.** Closed by [kafka-disk-verification.md](../design/kafka-disk-verification.md), which replaces the open parts and tests above.
