# N183: a reader forgot a truncation while it waited for a follower

**Found by.** An independent model tester, retest of the ingest fixes. The fix of N148 caused it.

**How it showed.** A re-created table had saved no record when three brokers crashed and lost their unflushed tail. The writer
reached the leader but not one in-sync follower. Producers appended past the table's position, the follower became reachable,
and 300 of 600 acknowledged records were skipped without an error.

**Cause.** After the followers had confirmed the leader, the reader fetched again, and by then the offset existed. The broker
could not report a divergence, because the re-created table's position had no leader epoch.

**Fix.** The reader asks a leader that lacks the offset for its end offset at once, and reports that divergence when the
followers have confirmed the same epoch. An unread stripe ignores it, since it depends on no record. A re-created table also
inherits the epoch of a dropped table that had read to the end offset, unless that partition was stopped. That covers a writer
that never sees the short log. The epoch of `ListOffsets` was rejected: it may have no records, and the next leader would then
report a divergence in an intact log.

**Test.** `BatchFetcherTest.reportsATruncationIfTheLogGrowsBeforeTheFollowerConfirms` and
`StartOffsetTest.inheritsTheLeaderEpochAtTheEndOffsetUnlessThePartitionIsStopped`.

**Cost.** One more fetch before a partition stops.

**Retest** (independent model tester, Kafka and ingest). Six tables were re-created around Kafka restarts, crashes, an emptied disk, trimming and
transactions; in two runs no partition stopped and all rows were exact.

## Second cause: new positions had no epoch

**How it showed.** After `RESUME INGEST`, or a `DROP TABLE` that covered unsaved records, 40 logs were cut by three records and grew back
while the writer was down. Each table skipped 120 records without an error.

**Fix.** Such a position takes the epoch of the record before it (`PositionEpochs`), and so equals one that a reader commits. The same
run now stops all 40 partitions and ends with exact rows. A first version let brokers wait 300 ms at each fetch and reached only 32 of
them in time. `RESUME INGEST` asks for a retry if another truncation is recorded during that fetch.

**Test.** `TruncatedLogTest.stopsAtASecondTruncationBeforeTheFirstRecordAfterAResume`, `BatchFetcherTest.addsTheLeaderEpochOnlyOfAnExistingRecord`,
`SourceTopicsTest.startsWithTheLeaderEpochOfADroppedTablesLastUnsavedRecord` and `refusesToResumeAtAnOffsetThatWasLoweredDuringTheEpochFetch`.
The `StartOffsetTest` above now deletes the last record first, so that its unchanged assertions still test inheritance.

**Cost.** `RESUME INGEST` of 40 partitions took 0.4 s instead of 0.3 s. While a replica is unreachable, it and a re-created table's start
take up to 5 s longer.

**Limit.** The position still has no epoch if that record is deleted, behind an open transaction, or not fetched within 5 s. A log that
is truncated and grows back before the fetch, as between `DROP TABLE` and the next table's start, also goes unnoticed; the drop would
have to store the epoch, which changes a stored format.

**Failed attempt.** A reader that kept a divergence across leader epochs passed
`BatchFetcherTest.reportsATruncationIfTheLeaderEpochChangesBeforeTheFollowerConfirms`, but stopped an intact partition in
`switchesFromADeposedLeaderToItsSuccessor` (N148). Without an epoch, both cases show a short log and then a longer one under a newer
leader. The former test stays an expected failure.

**Retest** (independent model tester, import and ingest). A tester's script passes. 371 DROP and CREATE cycles under transactional load with
7 broker kills, stops and pauses (283 checks), and 100 idle new positions across elections and a crash of all brokers, gave exact rows and
no stopped partition.

**Later.** Closed by [source-positions.md](../design/source-positions.md).
