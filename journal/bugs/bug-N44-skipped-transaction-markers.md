# N44: Kafka skipped the commit marker of a leaderless partition

**Found by** an independent model tester of ingest, who also identified the cause.

**Symptom.** All Kafka nodes crash just after a producer's commit. Partitions then wait on an open transaction, and the producer's next
abort discards the committed records: 5,700 of 6,000 rows.

**Cause.** Kafka 4.4's `KRaftMetadataCache.getPartitionLeaderEndpoint` returns nothing both for a deleted partition and for one without a
leader. The transaction coordinator skips the marker in either case.

**Fix.** `MarkerRetainingBroker` gives the broker a cache that returns `Node.noNode()` for a leaderless partition, which the coordinator retries.

**Test.** `MarkerRetainingBrokerTest`.

**Cost.** The override depends on a Scala setter of `BrokerServer`; the test shows if a Kafka upgrade bypasses it.

**Limit.** An external Kafka with this defect, and markers that were skipped before the fix, are not corrected.

**Retest** (independent model tester, Kafka and ingest). Ten Java and librdkafka transactional producers committed and aborted through 69 faults, over
20 of them crashes of all Kafka nodes; every committed transaction was complete and no aborted one was visible.
