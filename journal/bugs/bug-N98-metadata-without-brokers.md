# N98: producers stalled after a restart of the only Kafka node

- **Found by:** independent model tester, storage and upgrades.
- **How it showed:** After SIGTERM and a restart, up to 3 of 32 librdkafka producers never reconnected.
- **Cause:** During its controlled shutdown the broker is fenced, and answered metadata requests with no brokers. librdkafka then discarded its only address.
- **Fix:** While all brokers are fenced, metadata lists the registered ones (`NonEmptyMetadataCache`). Skipping the controlled shutdown was considered, but would not cover fencing for other reasons.
- **Test:** `NonEmptyMetadataCacheTest`.
- **Cost:** None. The partitions still have no leader in such a response.

**Retest** (independent model tester, Kafka and ingest). None of 32 producers stalled in four restarts of the only Kafka node; transactional
librdkafka producers that send offsets can still stall after three nodes restart together, as before the fix.

**Transactional producers (open, in the client).** librdkafka 2.14.1 discards a broker that a metadata response omits, but keeps it
in its cache of group coordinators. `send_offsets_to_transaction` then waits for that broker, beyond its own timeout. To repeat it,
commit one transaction with offsets, and restart the group's coordinator with a `list_topics` call while it is down and another after.
Ten restarts of all nodes under load did not show it.

Listing fenced brokers in every response removed the stall in that case, and was rejected: all clients would keep sending metadata
and admin requests to nodes that are down or deposed. Apache Kafka omits them too.

`LibrdkafkaTransactionTest`, an expected failure, shows the hang with librdkafka 2.14.1 and three brokers. Stopping the coordinator is enough; it need not return.
A restart of another broker causes no hang, and a new producer commits after the coordinator's restart.

**Retest** (independent model tester, Kafka and ingest). None of 32 librdkafka producers stalled in four restarts of the only Kafka node.
