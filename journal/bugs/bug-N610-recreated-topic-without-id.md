# N610: a re-created topic without an id lost its first records

**Found by** an independent model tester (clients), with Kafka 2.7.2.

**How it showed.** A table had saved 5 records. The topic was deleted, created again and given 50 records within seconds. The partition kept `running`, and the new offsets 0 to 4 never became rows.
If no new batch started at the position, it stalled with a false "batch is corrupt".

**Cause.** The fingerprint was checked once for each connection and leader epoch, and a re-created topic can keep both. With the id zero, neither the fetch nor the commit notices another topic.

**Fix.** Without an id, `Cursor.confirmTopic` notes the checksum of a response's first batch and discards the response. The fingerprint is checked, and the next response counts only if it starts with
the same batch. A deleted topic does not return, so a batch that was served before a passed check is of the old topic.

**Rejected.** A check after each partition error misses a paused writer, which sees none. A check before each fetch leaves the time between the two requests.

**Test.** `RecreatedTopicTest`. The other tests of `FakeBroker` passed once with the id zero, and now use an id, so that they still cover the check at a reconnect.

**Cost.** Without topic ids only: three requests and up to three times the bytes for each response. The throughput was not measured.

**Retest** (independent model tester, ingest). On one broker of Kafka 2.7.2, both re-creations stop the partition, and 240,000 transactional records were exact.
