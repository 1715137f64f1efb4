# WA19: records were stored two to five times after a long outage

**Found by** an independent model tester, once, with 16,347 records.

**How it showed.** An outage outlasted the message timeout of an idempotent librdkafka producer, and records had several offsets.

**Cause.** The producer sent them again. When a message times out, librdkafka takes a new epoch and resends the other unacknowledged messages from sequence number 0. No broker can recognize those.

Three nodes, both followers paused for 25 s, and 1,503 records from each producer. The table counts the records that were stored more than once.

| Producer | Unmodified Kafka 4.4 | Bundled |
|---|---|---|
| librdkafka, timeout of 12 s | 1,121 | 1,000 |
| librdkafka, `message.timeout.ms=0` | 0 | 0 |
| Java, timeout of 12 s or none | 0 | 0 |

A first attempt, which only dropped the responses to four records, repeated none.

**Fix.** None is possible in the broker. The manual names the producer settings that prevent it.

**Test.** None in the repository, because no code changed.

**Cost.** Without a timeout, a producer's queue fills during an outage and then blocks the application.
