# B5: one corrupt batch stalls all partitions of a writer

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** After one flipped bit in one of three replicas, nothing was saved for over 300 s, with the state
`running`.

**Cause.** Any fetch error restarted the reader of all partitions, which asked the same leader again.

**Fix.** Errors belong to a partition, the next fetch goes to another in-sync replica, and writers publish lasting
failures. [source-topics.md](../design/source-topics.md) has the alternatives.

**Test.** `CorruptKafkaReplicaTest`, `ValidatedBatchesTest`.

**Cost.** A catalog write whenever a writer's set of failures changes. The corrupt replica is not repaired.

**Retest.** A new independent model tester (Kafka and writers) found N34, N35 and N37.
