# KZ2: an idempotent producer's retried batches were stored twice

**Found by** the developers' zone outage on 510 cores ([full-size-peak](../design/full-size-peak.md)).

**How it showed.** Brokers refused sequence numbers that they already had, and one partition then held 1,447 records more than were produced.

**Cause.** Kafka remembers five batches of each producer, and its snapshot only one. It refuses an older retry as out of order, and the Java producer then sends its unacknowledged records under a new epoch.

**Fix.** The leader searches its log for the first copy and acknowledges that (c891d1d2). That version had run with no real producer, and caused LS6 and CH2, whose fixes narrow it.

**Test.** `RetriedBatchesTest`. On three nodes, the responses to four records were dropped and all nodes restarted:

| Producer | Unmodified Kafka 4.4 | Bundled, after LS6 and CH2 |
|---|---|---|
| Java, idempotent | 4 records twice | Each once |
| Java, transactional | The transaction fails | Each once |
| librdkafka, idempotent or transactional | Fatal error | Each once |

**Cost.** See CH2. If trimming has deleted the first copy's segment, the answer is Kafka's (by reasoning). That needs a retry later than `kafka.trim_delay`, beyond the Java producer's default delivery timeout.
