# One shape for the scan path

## Problem

Release 0.1.4 had 7 aggregate paths, 6 funnel paths and 10 fallback rules, each added beside the others. No class could say how a query would run. Five kernels each had a loop that opened,
counted and closed shards, so admission or ranged reads would have been written five times. An index was a lambda at its call site, with a key of its own design: two of the three silent wrong
answers ([N700](../bugs/bug-N700-covering-index-of-a-reloaded-column.md), N790) came from a key that lacked something on which the block depended. To build indexes in the background, the cache
replayed old queries on a table of one segment, which made `cache` call `scan`, and ran whole kernels for their side effects.

## Decisions

| Part | Chosen | Rejected |
|---|---|---|
| `ScanPlan` | A pure function of a plan node and the table's definition, so the coordinator prints the plan that workers open. Key order is the one choice that depends on cached data (the length of runs), so its plan has a second one. | Plans that name their indexes and their source. Both differ by node and by segment, and change while a query runs. `EXPLAIN ANALYZE` counts those that were used. |
| When to plan | Once for each step. Under load a task has one step. | A cache of plans by task. Analysis is under 2% of a short funnel, and a weak map would keep long `IN` lists after their query. |
| `Split` | A shard's segments, opened by `SplitLoader`. A block is fetched at its first use. | Loading every column before the kernel starts. A cached bitmap or covering index replaces its column, so that would load what no one reads. It would also pin all segments of a shard, where an aggregate pins one. |
| Size of a split | A shard. One that needs over half of the native memory is streamed in bucket ranges. | Cached splits smaller than a shard. A block covers the whole shard, so they pin the same bytes until blocks are read by range. |
| Fallback | One classification of failures in `KernelDriver`. If the groups include the key, each split starts again by itself, and the engine takes those that fail again. | The same for other groups. A failed kernel has added part of the split to its shared state, and per-split partial results of many groups cost the engine as much as the rows. |
| Key of an index | The `IndexType` is the key and the builder, so the cache finds the indexes in use by listing its keys. `adaptTo` gives another segment's key where it includes a column's layout or a shard's key numbering. | A registry from key to builder: a second budget, and entries that expire before their blocks. |
| Inputs of an index | Field ids, resolved at the build | `Column` objects, as first planned. A derived column lives while it is reachable, so each key would have kept an expired column and its dictionary. |
| Large predicates | A soft reference. After it is cleared, only a query builds that index. | Keeping them: an `IN` list can have megabytes, and only its digest is in the heap budget. |
| Cycle in `cache` | `SegmentTable` has what a segment needs, and `TableCache` adds the shards | |

An unreachable file now raises `UnreadableFileException` with its path. The scan used to search the error's text for the path of every file in its views.

Two rules remain beside the fallback, because they change the source and not the operator: pinned memory sends a cached scan to pages, and an unreachable file sends a streamed one to the cache.

## Speed

`scripts/benchmark-scan 60` on a quiet machine, 7c250bc4 against this design with the admission of old blocks: three alternating runs of four JVMs each. Mean µs a query, as median and range of the 12.

| Shape | Before | After |
|---|---|---|
| Funnel mix | 4,394 (4,085 to 4,876) | 4,351 (4,079 to 4,700) |
| Campaign mix | 978 (932 to 1,113) | 1,034 (935 to 1,113) |
| One channel by minute | 760 (715 to 819) | 780 (725 to 833) |
| A user's latest rows | 2,394 (2,318 to 2,841) | 2,435 (2,292 to 2,637) |
| A user's counts | 156 (146 to 231) | 165 (154 to 185) |

Every median is within the earlier range, but two are 6% higher. So those shapes ran again with 200 queries, 0.1.4 and c675c173 at the same time on a busy machine, in four pairs.
The campaign mix took 1,095, 1,177, 824 and 1,107 µs before, and 1,153, 991, 879 and 1,111 after. The counts took 152, 153, 117 and 159 before, and 141, 130, 120 and 149 after.
No change was expected, and a difference under about 5% would not show.

## Reused partial results stay

The review proposed to delete them, because their gain had never been measured. `StreamingBenchmark` repeats scans of 6 million rows in 7 daily files; medians of 5, in CPU ns a row, from one JVM
each on a busy machine. It has no time bounds, so every file is reused, which is the best case.

| Shape | Streamed | With reuse | Cached | With reuse |
|---|---|---|---|---|
| Funnel of frequent steps (too large to store) | 41 | 39 | 2.2 | 2.0 |
| Funnel of rare steps | 20 | 3.0 | 0.6 | 1.0 |
| Top campaigns | 21 | 1.8 | 2.3 | 1.5 |
| One channel | 15 | 2.1 | 1.6 | 1.5 |
| Three campaigns | 9.1 | 0.2 | 0.3 | 0.2 |
| A map key | 29 | 1.4 | 1.2 | 4.0 |
| `LIKE` on URLs | 107 | 0.1 | 1.1 | 1.2 |

The cached columns differ by noise or by what the first scans stored. On rows that are not cached, reuse gains 7 to 1,000 times. Stored segments bring a miss of narrow columns to 1 or 2 ns, which would
match it; they do not cover map keys and wide text. `ViewSnapshot`, a table of some file sets, now exists only for reuse.

## The test

`IndexDifferentialTest` keeps the rows as maps and computes each answer in plain loops. It repeats 12 shapes with new literals after late rows, deletions, merges, renamed, widened and replaced columns,
and after evicting columns but not their indexes. It also builds every type in use on every segment, where no scan would, and fails if a class of index was never used.
That last check showed that its first data never reached the time ranks.

To test the test, the fixes of N700 and N790 were reverted. Its first version passed without that of N790, for four reasons: no check followed an eviction directly, its amounts had dictionary codes
and so no base, its shards were idle and so never merged, and the smallest amount lay in the stripe by chance. It now fails without either fix, and passes 12 seeds (`-Dscan.seedCount=12`) with them.
N663 needs concurrent loads, and stays with `GrowingDictionaryTest`.

## Figures and thresholds

These moved here from the manual, and describe 0.1.4 unless changed since.

A segment's rows are sorted by bucket and bucket key, then grouped by the cluster column in the order of each group's first time, and divided into **runs**. The cluster column is detected from
the data: the most selective column that stays the same over consecutive rows of a key, such as a session id. A run is then one
session, and all attributes of the session are constant in it. A run ends after 2,048 rows or a pause of 17 minutes, unless pauses
are so frequent that runs would average under 8 rows. A key whose clusters average under 20 rows, such as a hot key in a time stripe, stays in time
order in long runs. A table has no cluster column if pauses alone give the same runs.

Codes and numbers store one value for a run whose rows are equal, and need a 4-byte index per run if other runs vary. Where that index would cost more than it
saves, the column is **flat**: one value a row. A small segment keeps the index if most rows are in constant runs.

| Index | Built for | Holds |
|---|---|---|
| Run index | `=`, `IN` or `IS NULL` on a column of up to 65,535 codes, in runs of 8 rows or more | The runs that have each code |
| Value index | The third `=` or `IN` of rare values in a column of many, such as an order id, unless recent queries have also listed frequent ones | Per hash, the words of 64 rows that may have it: 3.4 bytes a value and word |
| Token index | The third `LIKE` or `ILIKE` on text of many values | See Conditions |
| Time ranks | The third time range whose bounds cut many runs, or a segment of short runs | A byte per row with its time quantile |
| Row bitmap | A code in 1 of 80 rows, or 1 of 700 for a funnel step or `FILTER`; any other predicate on one coded column at its third use, except `=` and `IN` in a `WHERE` clause | A bit per row and two per run |
| Entry index | A scan of a column that is mostly NULL, or has both constant and mixed runs | 1.5 bits per row; for a mostly NULL column also its values in row order |
| Covering index | A filtered aggregate's shape at its third use | Per code, entries of one key's rows in time order; per entry, its time marks, groups, row counts by time bin and sparse values |
| Span index | Leading steps of a funnel from their third use, together with those of other recent funnels | Per run and step prefix, the duration of the shortest chain and the start of the latest, in 2 bytes |
| Step ranks | Those steps, once a time range cuts many runs | Per run, the time ranks of the step's first and last row |

A covering index serves any literals and time range. An entry is a whole run, or a list of rows where the column varies within runs, as for a hot key.
A column that would need more than one entry per 6 rows, such as an event type, gets none. One that varies within the runs of many keys uses it only for `=` and `IN`.

A scan unpacks and tests 64 integers in registers: against a bitmap if they have up to 9 bits, else against two ranges, or small hash tables of up to about 100 values.
Larger sets use a bitmap in memory. Where few candidates are left, it gathers only those.

The token index cuts text before each `/`, `?`, `&` and `#`. Each of the first 16 positions has a signature of its byte pairs. A position at which a pattern may
match also gets a dictionary and a code per row, so `'%/p/12%'` reads two small columns and never the random ids later in a URL. The text itself is read only to
confirm a pattern with an inner `%`, for rows of more than 16 tokens, and where the searched tokens are long and unique, as in free text.

| The scan | Path |
|---|---|
| Is a lookup, a search for the latest rows, or has an equality that a file index serves | Cached |
| Has all its blocks in memory, or its columns of all times would fit there at 8 bytes a value | Cached |
| Needs over half of the node's native memory for one shard | Streamed |
| Needs under 4 MiB on the node, or its missing blocks fit the free memory | Cached |
| Any other | The cheaper of streaming the whole range and loading the missing blocks |

A streamed scan that cannot reach a file whose rows are cached starts again on the cache, and scans of that file use the cache for a minute.
The last of a query's three attempts reads every scan with cached rows through the cache.

A hot bucket is read in time intervals, between which a funnel keeps only the latest chain of each length. A funnel's cohort becomes a lookup expression.

| Aggregate | A partial result holds | Reused from the third run on |
|---|---|---|
| Counts, sums, averages and extremes | One row a group | If a quarter of the range is not cached, or from 500,000 cached rows a shard |
| `DISTINCT`, percentiles, groups by the bucket key | One row for each group and value | If a quarter of the range is older than 25 hours and not cached |
| Funnels | The step events of each unit | The same |

A result may take 1 byte for each uncached row, or for 64 cached ones, and 4 MiB in all; otherwise the next 30 runs scan everything. Volatile expressions, lookups, cohorts,
`approx_percentile` and `*_agg` functions reuse nothing. `scan.result_reuse=never` turns reuse off.

The roofline counts the cache lines that a shape must read, at 14 ns scattered and 4 ns sequential, plus 1 ns per row counted and 5 ns
per run updated. An entry of a covering index counts 12 ns, and each of its rows or time bins 1.3 ns. A mean range has 60 rows a session, and late rows and segment boundaries make that 45 rows a run.

| Shape | Must read | Roofline, ns/row | Measured, ns/row | In a stripe |
|---|---|---|---|---|
| 1 to 5 campaigns by region | An entry for 1.8% of runs | 0.005 | 0.017 | 0.14 |
| by minute | And 4 time bins each | 0.007 | 0.024 | 0.02 |
| by page or event type | And 2 lines each, and the rows | 0.04 | 0.05 | 0.17 |
| One channel by region | An entry for 8% of runs | 0.02 | 0.084 | 0.29 |
| by minute | And 4 time bins each | 0.03 | 0.14 | 0.03 |
| by page or event type | And 2 lines each, and the rows | 0.18 | 0.34 | 0.33 |
| Top campaigns | An entry for 40% of runs | 0.11 | 0.36 | 0.62 |
| **Campaign mix** | | 0.05 | 0.12 | 0.22 |

The shares of runs are estimates from the workload's distributions. Without adaptive indexes the mix costs about five times as much. A user's
latest 100 rows take 2.3 ms, mostly to decode Parquet pages, and a user's counts by event type 0.07 ms. The two scan classes leave about 15 bytes a row in the cache.
