# N306: `freshness_ms` stays low while ingest is stopped

**Found by.** An independent model tester, recorded histories.

**How it showed.** One saved record of a user's topic had a producer timestamp 30 minutes ahead. With the writer stopped, `freshness_ms`
stayed at 2000. So it did when the query node's clock was 10 minutes behind. `lag_records` and `problem` were right.

**Cause.** `StatusEndpoint.findFreshnessMillis` asks Kafka for the first offset after a time, and assumes that timestamps ascend and
agree with its own clock.

**Fix.** None yet. Reading each lagging partition's first unsaved batch would cost a fetch for each partition and request, and still trust
clocks. A bound without clocks is the time since the partition's end was last seen at or below today's committed offset, which a writer would
have to record.

**Test.** `FreshnessTest.boundsTheAgeOfARecordAfterOneFromTheFuture`, expected to fail.
