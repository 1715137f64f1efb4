# N218: after two unclean elections, `RESUME INGEST` starts beyond the divergence

**Found by.** An independent model tester, Kafka and ingest.

**How it showed.** The leadership of an external Kafka moved uncleanly to a follower and back. The partition stopped at offset 200
instead of 100, and `RESUME INGEST` skipped 100 unsaved records.

**Cause.** The leader reports the end of the last common epoch in its own log. That epoch ended earlier in the log that the table read,
and a position holds only its last epoch.

**Fix.** Open; none was tried. An exact one stores the first offset of each epoch that a table has read, which changes a stored format.

**Test.** `BatchFetcherTest.reportsTheFirstDivergentOffsetAfterTwoUncleanElections`, which is expected to fail.

**Cost.** None.

**Later.** Closed by [source-positions.md](../design/source-positions.md).
