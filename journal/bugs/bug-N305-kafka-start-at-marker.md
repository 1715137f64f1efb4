# N305: `kafka_start` starts at a transaction marker

**Found by.** An independent model tester, clients and connectors.

**How it showed.** On a transactional topic with producers' timestamps, a start time gave 9 rows instead of 3.

**Cause.** Kafka's search by time also finds markers, which have the broker's time.

**Fix.** The search continues in the log, up to the first record with that time or a later one.

**Test.** `TableStartTest.startsAtARecordOfThatTimeAndNotAtAMarker`.

**Cost.** One fetch for each partition, and a scan after a marker. After a minute the statement fails with `54000` and asks for offsets.

**Retest** (independent model tester, sources, console and access). Right on transactional topics. With 1,500 partitions the statement takes 3.6 s instead of 0.4 s. By reading, an aborted record can be the match.
