# N411: a `kafka_start` time skipped a whole partition

**Found by.** An independent model tester.

**How it showed.** A table on a compacted topic got 0 of 60,000 records, and one on a topic with deleted records 0 of 1,000. Its state was `running`.

**Cause.** Kafka searches only the first segment whose largest timestamp reaches the time. If that record is gone, it answers -1, which was taken for "after the last record".

**Fix.** The table starts at the end only if Kafka reports a largest timestamp below the time. Otherwise it searches the log. The offset of any earlier time is a
lower bound, so a bisection over the times shortens that search. A search from the earliest offset would often fail on a busy topic: Kafka answers -1 for the largest
timestamp too while that record is not replicated. Brokers before Kafka 3.0 lack that request, and always get the bisection.

**Test.** `TableStartTest.startsInALaterSegmentIfTheFirstRecordOfThatTimeWasDeleted`.

**Cost.** One more request for a time after the last record, and up to 41 if its answer is inconclusive. If the search does not end within its minute, `CREATE TABLE` is refused.

**Retest** (independent model tester, sources). 35 tables with a start time on busy topics with three replicas were exact.
