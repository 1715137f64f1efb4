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

**Limit.** Until its first record is saved, a position has no epoch after `RESUME INGEST`, or after a `DROP TABLE` that covered
unsaved records. A truncation below it goes unnoticed if the log grows past it before a reader sees the short log, or if the
reader restarts or the leader changes during the wait for a follower.

**Expected to fail.** `BatchFetcherTest.reportsATruncationIfTheLeaderEpochChangesBeforeTheFollowerConfirms` and
`SourceTopicsTest.startsWithTheLeaderEpochOfADroppedTablesLastUnsavedRecord`.

**Retest** (independent model tester, Kafka and ingest). Six tables were re-created around Kafka restarts, crashes, an emptied disk, trimming and
transactions; in two runs no partition stopped and all rows were exact.
