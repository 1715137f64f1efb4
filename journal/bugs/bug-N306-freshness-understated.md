# N306: `freshness_ms` stays low while ingest is stopped

**Found by.** An independent model tester, recorded histories.

**How it showed.** One saved record of a user's topic had a producer timestamp 30 minutes ahead. With the writer stopped, `freshness_ms`
stayed at 2000. So it did when the query node's clock was 10 minutes behind. `lag_records` and `problem` were right.

**Cause.** `StatusEndpoint.findFreshnessMillis` asks Kafka for the first offset after a time, and assumes that timestamps ascend and
agree with its own clock.

**Fix.** Each query node samples the partitions' end offsets by its monotonic clock (`FreshnessMonitor`). The bound is the time since the newest sample
whose records are all saved. Reading the first unsaved batch instead would still trust two clocks. A writer could record the samples, but
none runs in the case that matters most.

**Test.** `FreshnessTest.boundsTheAgeOfARecordAfterOneFromTheFuture`, `EndOffsetHistoryTest`.

**Cost.** The field is null while an unsaved record may be older than the node's first sample, as after its restart or for a new table's backlog. A node
that was asked in the last 15 minutes samples every 2 s for each 5,000 partitions. Any other multiplies that by twice the number of query nodes, so its first answer is coarser.

**Retest** (independent model tester, ingest). `freshness_ms` was null or at least the measured age. Skewed clocks were not tried.
