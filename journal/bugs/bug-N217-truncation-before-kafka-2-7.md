# N217: Kafka before 2.7 does not report a truncated log that has grown back

**Found by.** An independent model tester, Kafka and ingest.

**How it showed.** After an unclean election in Kafka 2.6.3, 100 of 500 records were skipped without an error. If a batch spanned the
committed offset, the partition stalled instead, and `RESUME INGEST` changed nothing.

**Cause.** The broker's check of the last leader epoch needs fetch version 12, and nothing replaces it.

**Fix.** Open; none was tried, for lack of time. A reader would send `OffsetsForLeaderEpoch` to each new leader, as Kafka's consumer does.

**Test.** `BatchFetcherTest.reportsATruncationWithoutFetchVersion12`, which is expected to fail.

**Cost.** None.

**Later.** Closed by [source-positions.md](../design/source-positions.md).
