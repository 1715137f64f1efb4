# Reuse of partial results

## Problem

A dashboard repeats one text with `now()` bounds. In `bench history`, however, scanning cached rows is a small cost. In three profiles, `CoveringScan.addSegment` and `FunnelKernel.computeParts` together took
2.4% to 6% of the query nodes' CPU, for dashboards and ad hoc scans together. A cached campaign scan takes 0.02 to 0.4 ns a row, and an uncached one over 10.
So reuse can pay only for ranges that are not cached, such as a panel of 7 or 30 days, and for costly expressions.

## Options

Only the last was built. The figures of the others are estimates.

| Option | Estimate |
|---|---|
| Cache a task's whole result for one snapshot | A snapshot lasts 5 s, and a sliding bound passes a row of some shard every few milliseconds. Only "today" would hit, about a seventh of the dashboards. |
| Subtract and add the results of the keys that have changed | Needs the old segments, works only for counts and sums, and scans 10 to 30% of the keys twice without the covering index. |
| Per-key partial results for cached segments | Merging a pair of group and key in the engine costs more than the covering index's 12 ns an entry. |
| Funnel levels with the events near the bounds | A late row can continue a chain anywhere, so its keys would be scanned again. |
| Partial results of file sets, as for time stripes (chosen) | Any splittable aggregate, and no invalidation. |

## Design

`AggregateSplitter` already divides an aggregate over any partition of the rows. The partial rows of a file set are a block of its segment, so they are accounted, evicted by their measured cost
and dropped with their files. A size limit, in bytes a row, stands for the cost of the merge. A funnel's state has all its step events, so only funnels of rare steps or with a selective condition fit.
After a failure or an oversized result, the plain scan runs, and the aggregate is not tried for 30 queries.

A query that never repeats pays for one name and one counter. A funnel or distinct count of the last day returns before that.

## Evidence

`ResultReuseTest` compares generated plans with the generic engine under late rows, deletion, compaction and bounds at the edges of files. Its repeated range of five days with a new late file reads 2 of 6 files.
`ReusedResultsTest` does so through SQL under `DELETE`, schema changes, three time zones, a view and a revoked grant.

[Its gain by itself](scan-plan-and-splits.md#reused-partial-results-stay) was measured later on uncached rows. That in `bench history` was not measured, and is expected to be small: its dashboards read only the last day, which is scanned from the cache as before.
