# N72: a Kafka timestamp in nanoseconds made `_arrival_time` wrap around

**Found by.** An independent model tester, Kafka.

**How it showed.** A row that matched `_arrival_time > '2020-01-01'` was returned with a year BC.

**Cause.** Writers stored a producer's timestamp without a bound, and its conversion to microseconds overflowed.

**Fix.** A timestamp before the year 1 or after 9999 is replaced by the time at which a writer reads the record. Saved rows
are unchanged.

**Test.** `StartOffsetTest.replacesAKafkaTimestampThatIsOutOfRange`.

**Cost.** Two comparisons for each record.

**Retest** (independent model tester, Kafka and ingest). Timestamps in microseconds, nanoseconds, the year 10000 and Long.MAX_VALUE became the time of
reading, and the last millisecond of 9999 was kept.
