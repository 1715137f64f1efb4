# Queries in key order, and samples

## Problem

On the merged commit the analysis class was 2.5, 1.7 and 1.2 times DuckDB. Sessions cost 250 to 750 ns a row: each window materialized, hashed and sorted a shard.
Time to convert on `visitors` was 0.13x; it inlined a boxed value for every key of its join.

## Roofline

An estimate: listing a row, numbering its key, reading its time and grouping it are about five passes of 1 ns over data in the L2 cache. An aggregate adds about 3 ns,
a window 5 and a join 5 a pair. That gives 10 ns a row for retention and 25 for sessions. The results below are three to six times that.

## Options

| Option | Result |
|---|---|
| The generic operators, once for each slice | Not built. They would still decode and hash text keys, and compile expressions for each slice. |
| A k-way merge by (key, time) with streaming operators | Not built. It compares keys, and runs are sessions that overlap in time. It alone would bound a window over a hot key. |
| Whole slices, grouped by a counting sort of key ordinals (chosen) | Operators are functions of a slice, share the engine's accumulators and window functions, and can hand a failed slice to the engine. |

A sample is a circular range of buckets, so every key has the same probability. Every n-th bucket would spread the work over all nodes, but a page has many buckets,
so an uncached sample would decode everything. The cost of a sample was not measured. The same predicate restricts the generic engine to a failed slice.

## Measurements

`bench peers --scale 0.001 --cores 4 --memory 8GiB --warmup 30s --queries analysis --peers duckdb`: 20 million rows, core-ms a query with JIT compilation.
**One run each, not alternating.** DuckDB and the old code ran together; the new code ran over an hour later at a load average of about 80 on 32 cores, with other changes merged, such as fewer shards.

| Shape: DuckDB, old, new | `reference` | `no-sessions` | `visitors` |
|---|---|---|---|
| Retention | 223, 110, 211 | 356, 447, 469 | 1230, 1260, 430 |
| Sessions | 5620, 1860, 809 | 5000, 3310, 1150 | 6550, 5510, 999 |
| First touch | 234, 72, 72 | 2130, 1200, 1260 | 812, 594, 194 |
| Last touch | 231, 85, 48 | 1150, 734, 483 | 580, 640, 190 |
| Next steps | 1060, 533, 213 | 2820, 1140, 438 | 4250, 2290, 548 |
| Active users (path unchanged) | 360, 32, 28 | 565, 100, 86 | 1470, 135, 125 |
| Time to convert | 160, 297, 59 | 274, 378, 113 | 919, 6900, 121 |
| Over DuckDB: old, new | 2.53x, 4.11x | 1.65x, 2.80x | 1.21x, 5.56x |

All answers equaled DuckDB's. The loops for time arithmetic, prefix sums of frames and marks for distinct keys were not measured separately.

Twelve other formulations were written before tuning and run once at the end, over the whole table, on the busy machine. LogLake's cost is the median of three runs without JIT compilation,
and DuckDB's is one run on an in-memory table. All 24 answers were equal. `reference` was not run.

| Held out | Geometric mean over DuckDB | Least |
|---|---|---|
| `visitors` | 5.8x | 1.6x |
| `no-sessions` | 2.75x | Next purchase by a running minimum 0.52x; weekly cohorts 0.86x |

## Wrong guesses

- That rows beat the aggregate kernel everywhere. With runs of 45 rows, retention became twice as costly. After the run above, a join of two such aggregates was returned to the kernel.
- That the kernel suffices for one aggregate by key. Twelve other formulations showed otherwise on `visitors`: active users from `SELECT DISTINCT day, user` took 8,300 ms against 670 in key order,
  and a histogram of active days 11,400 against 820.
- `DISTINCT ON (user) ... ORDER BY` in a joined subquery exceeded `query.max_memory`. Without its unused sort it takes 590 ms.

## Next steps

- Attribution on `no-sessions` builds every pair of a purchase and a touch, and its heaviest keys fall back. A binary search of the time bounds, and `row_number() = 1` as a selection, would avoid the pairs.
- `GROUP BY key, day` needs only the first row of a run in each day.
- Streamed scans of one plan each decode their pages, and read whole maps.
- A cohort of sessions is no join on the key, and still runs in the generic engine.

## Independent test

1,197 generated joins, windows and distinct counts on three query nodes equalled DuckDB's answers: cached, streamed and with `query.max_memory=8MiB`, with a key of 45% of the rows. Time stripes were not confirmed, and only two sampled plans fell back.
A review found three changed tests weaker: the path assertion of `CohortTest`, the small cache of `DistributedQueryTest`, which no longer covers `auto`, and `convergesToTargetSizeWithTwoRewrites`, whose former bound of one small file now finds 7, 15 and 178.
