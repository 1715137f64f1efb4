# N98: producers stalled after a restart of the only Kafka node

- **Found by:** independent model tester, storage and upgrades.
- **How it showed:** After SIGTERM and a restart, up to 3 of 32 librdkafka producers never reconnected.
- **Cause:** During its controlled shutdown the broker is fenced, and answered metadata requests with no brokers. librdkafka then discarded its only address.
- **Fix:** While all brokers are fenced, metadata lists the registered ones (`NonEmptyMetadataCache`). Skipping the controlled shutdown was considered, but would not cover fencing for other reasons.
- **Test:** `NonEmptyMetadataCacheTest`.
- **Cost:** None. The partitions still have no leader in such a response.

**Retest** (independent model tester, Kafka and ingest). None of 32 producers stalled in four restarts of the only Kafka node; transactional
librdkafka producers that send offsets can still stall after three nodes restart together, as before the fix.
