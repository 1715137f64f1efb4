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

One later run without a timeout stored one of 25,203 records twice. While one leader was paused, librdkafka sent another partition's leader sequence number 411 after 409. Kafka's own check refused the gap, and the producer took a new epoch and
resent the paused leader's stored batch under it. Unmodified Kafka refused such gaps too, but three attempts to repeat the duplicate failed on it, as on the bundled one. So only a transaction excludes repetitions with this client.
Answering a gap with a retriable error might avoid the new epoch. That was not tried: without a reproduction it cannot be tested, and a true gap would then be retried forever.

**Fix.** No broker can recognize the resent records. The manual names the producer settings that prevent it.

**Test.** `ClientsTest.storesARecordOnceAfterAnEarlierOneOfLibrdkafkaTimesOut`, an expected failure, runs librdkafka 2.14.1 behind a proxy that drops the responses of one connection.
One record times out, and a later one, which has time left, is stored twice. With the responses forwarded, it is stored once.
The case without a timeout appeared once and could not be repeated, and the manual's settings exclude the other.

**Cost.** Without a timeout, a producer's queue fills during an outage and then blocks the application.

**Retest** (independent model tester, Kafka). No duplicate in outages with `message.timeout.ms=0`, or in a retry of a trimmed batch. One record was repeated in a rolling restart with new producers.
