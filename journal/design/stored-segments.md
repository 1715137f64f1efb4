# Stored segments

## Problem

The form that the kernels scan existed only in a node's memory. Rebuilding it from Parquet took 42 to 53 ns a row, against 0.3 ns to scan it, so every eviction, restart
or moved shard cost about a hundred scans ([the study](../studies/cache/README.md)). The floor was an uncached funnel or report at 0.2 of a streamed scan on each table profile, in at most 40 bytes a row.

**Result: loads cost 3.5 to 15 times less, the size holds, and the floor is missed on every profile.** The whole uncached scan costs 0.3 to 0.4 of a streamed one on the reference table, and 0.4 to 1.0 on the others.

A [second round](#second-round) brought that to 0.22 to 0.33, and 0.28 to 0.60. It also [deleted](#what-was-deleted) a part of what stored segments replace.

## Method

`StoredSegmentBenchmark DIRECTORY PROFILE SCANS MEASUREMENTS` in the tests of `scan`: 6 million rows in 7 daily files in memory, 4 shards, so 28 segments of about 216,000 rows, and
`-Dscan.adaptiveIndexes=false` except for warm scans. It reports the CPU time of all Java threads in three alternating rounds after a minute of warm-up, and checks that all answers are equal.
*Streamed* and *pages* read files without a stored segment, with the code of the same commit. *Evicted* drops all blocks before each scan, and *empty* starts a new cache.

**The machine was saturated**, with a load average of 130 to 260 on 32 cores, and three benchmarks shared four cores. That slows code that waits for memory most: in a quieter minute,
and before the last two optimizations, the reference funnel from an empty cache took 9.9 to 10.6 ns, against 14 to 16 below. Nothing here read from a disk or ran on a cluster.

## Results

CPU ns a row of each round, with evicted blocks. The median cost of the loads alone is in parentheses.

| Profile | Scan | Streamed | From pages | Stored | Stored over streamed | Stored, empty cache |
|---|---|---|---|---|---|---|
| `reference` | Funnel | 30, 35, 23 | 41, 43, 43 (37) | 13.3, 12.2, 11.9 (6.6) | 0.40 | 15.6 |
| | Top campaigns | 18, 20, 19 | 42, 42, 42 (39) | 6.2, 6.5, 5.6 (2.6) | 0.33 | 11.2 |
| | A channel by region | 11, 14, 14 | 47, 44, 45 (43) | 5.6, 5.5, 4.1 (2.8) | 0.40 | 9.8 |
| `no-sessions` | Funnel | 54, 47, 47 | 52, 47, 53 (39) | 25, 22, 25 (11) | 0.53 | 30 |
| | Top campaigns | 27, 18, 19 | 53, 57, 56 (45) | 21, 14, 18 (7.5) | 0.96 | 28 |
| | A channel by region | 18, 25, 25 | 59, 62, 59 (50) | 18, 19, 17 (8.0) | 0.71 | 21 |
| `visitors` | Funnel | 138, 140, 137 | 147, 144, 143 (95) | 78, 78, 77 (26) | 0.56 | 91 |
| | Top campaigns | 207, 227, 213 | 177, 192, 179 (125) | 76, 80, 79 (24) | 0.37 | 114 |
| | A channel by region | 104, 129, 128 | 220, 220, 220 (179) | 64, 67, 67 (24) | 0.52 | 79 |

| Profile | Bytes a row without; with | Runs, keys, positions | Times | Fields | Writer, ns a row without; with |
|---|---|---|---|---|---|
| `reference` | 32.5; 39.3 | 0.4 | 2.0 | 4.5 | 2,040; 2,370 |
| `no-sessions` | 27.9; 34.4 | 0.6 | 2.0 | 4.0 | 1,740; 2,080 |
| `visitors` | 40.4; 53.9 | 6.6 | 2.1 | 4.8 | 2,880; 3,680 |

Writing a file of level 2 or 3 costs 16 to 28% more, so **ingest with compaction is slower**, by an estimated 6% for each time that a reference row is written there (0.3 µs of 5.3), which is once or twice. It was not measured end to end.
Warm scans of whole shards are equal within the noise on all profiles. In the time stripes of a key with 6 rows a second, warm scans took 0.04 to 0.09 ns per row of the table instead of 0.02 to 0.04,
because a stripe cuts the stored runs every 30 s.

## What stands in the way

**Even a free load would only just meet the floor on the reference table (0.19), and miss it on the others**, because the first scan of a segment costs far more than a warm one. The study's 1 to 2 ns had the key ordinals and bitmaps on disk too.

| Share of an uncached reference funnel (async-profiler, quieter machine) | Percent | Next step |
|---|---|---|
| Load: times 10, the event type 9, runs, keys and reads 9 | 28 | Every byte is copied three times into fresh memory. Read into reused native buffers, and pack into the final block. |
| Kernel without span indexes | 22 | |
| Key ordinals. With UUID keys: 45. | 15 | Segments are sorted by key, so a merge could number keys without a hash table. |
| Bitmaps of the steps | 13 | Store those of frequent event types, which also saves reading the column. |
| Waking loader threads, twice a segment | 6 | Load on the scan's thread when the file is local. |

Reports spend a further tenth to fifth on the entry index of the sparse money column.

Spark 4.1.2 read 18 files of a million rows with the same counts and sums as LogLake.

## Options

**Row order.** The study put the Parquet rows in segment order and made coded columns uncompressed pages, to store them once. That changes what lookups, merges, `DELETE`, the secondary indexes and Iceberg's sort order rely on,
and makes every old file a different kind. Keeping the order costs a copy of the coded columns and 0.1 bytes a row for positions. The times paid for it: as differences, with a width for every 64 rows, they take 2.0 bytes instead of 3.
An old file is then converted by appending to it, and a corrupt segment is encoded again from the pages. The study's layout was not built.

**Cache blocks or a format of its own.** Finished blocks would need no unpacking, but a shard is any bucket range, codes differ by node, and the kernels' layout could never change again.
Slices are therefore unpacked and appended. Both paths share the sorter (`SortedBatches`), the layout rules and the block writer (`FixedColumnSections`).

**With or without times.** Commit 4e9d171a decodes each slice's times from the pages. Reports read no times, so only funnels differ. Evicted blocks, one process for each:

| Profile | Bytes a row with; without | Funnel with | Funnel without | Bytes read a row with; without |
|---|---|---|---|---|
| `reference` | 39.3; 37.3 | 10.7, 11.4, 10.9 | 16.2, 14.6, 16.7 | 3.2; 4.6 |
| `no-sessions` | 34.4; 32.4 | 23.7, 26.6, 21.7 | 30.7, 30.2, 29.0 | 3.1; 4.9 |
| `visitors` | 53.9; 51.8 | 75, 74, 71 | 80, 85, 73 | 9.6; 11.4 |

The times stay: without them a funnel also reads more, and the disk is the next limit.

**Level 1 gets nothing.** Sixteen one-minute files with 60,000 rows a shard, from an empty cache:

| | Bytes a row | Funnel, cold | Warm | Top campaigns, cold | Warm |
|---|---|---|---|---|---|
| One segment a shard, from pages | 35.0 | 96 to 102 | 0.8 to 1.1 | 98 to 100 | 0.4 to 0.6 |
| A stored segment for each file | 42.8 | 41 to 45 | 2.8 to 3.8 | 30 to 34 | 0.8 to 1.3 |

A minute cuts every session, so warm scans of the most read rows would take two to four times as long until a node had merged them, at the old cost. Every row would also pay a third more to be written at that level.
The price is that a node which takes over a shard still sorts its newest half hour. If hedging needs that to be cheap, merge to level 2 sooner, or change `SegmentEncoder.MIN_LEVEL`; the reader needs no change.
For the same reason, stored segments of the last day still merge in memory.

**Hot keys.** Cutting a large key at the 30-second bounds of the stripes would give tiny runs to any key that is large but slow. Instead its slices are time ranges, and a stripe cuts the runs when it reads them.
Two stripes loaded 2 to 3 times faster than from pages.

**Which fields.** One budget for the whole segment left `visitors` with no column besides the event name, because its keys alone take 4.6 bytes a row. Fields now have their own.
Ranking by size alone let three small map keys displace `page`; they now rank as eight times their size. The budget of 15% is what the reference table needs for `page` and `category_id`, without which it would take 36.5 bytes.

## Single changes

| Change | Before | After |
|---|---|---|
| Packing with vectors; reference funnel, evicted | 10.3, 13.2, 13.3 | 10.7, 11.4, 10.9 |
| Each key once and in one pass for the ordinals; `visitors` funnel, empty | 110, 114, 105 | 98, 94, 86 |
| The same, reference funnel, empty | 17.4, 15.2, 14.6 | 16.4, 13.9, 14.2 |
| A bitmap in place of NULLs; bytes a row of `order_id` in `no-sessions` | 1.05 | 0.33 |

The first and third are within the noise.

## Wrong guesses

- The estimate for a funnel's load was 2 ns, from the instructions of its loops. Those are about half of it; the rest is copying, allocation and cache misses.
- The first measurements, 18 to 35 ns, were of vector code that was not compiled yet. The benchmark needs 30 s to settle, and a node's warm-up table now has stored segments.
- A checksum failure was expected to reach the reader. The blob service checks first, and reports a range without an intact replica as unavailable, so the recovery never ran there until that error named its cause.

## Second round

The same benchmark with evicted blocks, 04129b54 and f100885f side by side at a load average of about 55. The table has medians of three rounds, which differ by up to 40%.
The store is in memory and counts as local, so the copies and checksums of the blob service are left out in both.

| Profile | Scan | Before, ns a row | After | Over streamed, before | After |
|---|---|---|---|---|---|
| `reference` | Funnel | 10.5 | 7.9 | 0.43 | 0.33 |
| | Top campaigns | 5.7 | 3.7 | 0.35 | 0.22 |
| | A channel by region | 4.0 | 3.0 | 0.39 | 0.31 |
| `no-sessions` | Funnel | 17.9 | 15.1 | 0.40 | 0.37 |
| | Top campaigns | 15.1 | 12.3 | 0.79 | 0.56 |
| | A channel by region | 15.7 | 13.4 | 0.71 | 0.60 |
| `visitors` | Funnel | 79 | 51 | 0.57 | 0.37 |
| | Top campaigns | 72 | 54 | 0.35 | 0.28 |
| | A channel by region | 54 | 31 | 0.67 | 0.36 |

**The floor of 0.2 is still missed on every profile.**

| Change | Its own gain |
|---|---|
| Local loads on the scan's thread, integer keys with the runs, and blocks built in their final memory | Reference funnel 12.1 to 10.0, reports 5.4 to 3.8 and 5.0 to 3.3. The funnel also reads 2.6 bytes a row instead of 3.2, because no times are read ahead. |
| Vector prefix sums of the times, a masked translation table, a branch-free search for bucket parts, an entry index that shares the column's values | Within the noise. That index fell from 16% to 8% of a report's profile, in two different reports. |
| A reloaded segment finds the keys that it once added by a merge, since their ordinals are consecutive | Numbering UUID keys fell from 39% to 23% of a funnel. Nothing for returning users, or for a first load. |
| The writer hashes the first text values once instead of twice | With a segment 1,545 ns a row instead of 1,815; it was 1,448 without one. **One run**, of flat text. A merge passes dictionary codes and will gain less, so compaction is still slower than without segments. |

**What stands in the way.** No function has over 9% of any profile. With short runs the cost is by run, about 100 ns in a dozen passes: decoding, time ranks, key ordinals, the entry index and the kernel.
A warm scan without optional indexes already costs 0.11 to 0.19 of a streamed one on `no-sessions`. The next step is a kernel that reads slices without building blocks.

| Not built | Why |
|---|---|
| Stored bitmaps of frequent event types | Eight take a byte a row, and 0.7 is left. They would save at most a quarter of a funnel. |
| Times by slice, on demand | Times are 17% of a funnel, and nearly every slice has a run that needs them. |
| Native read buffers in the blob service | Its copies and checksums were under 2% of a node in `bench history`. |

The vector prefix sum allocated its vectors in a node, and is now a scalar loop. With it, at 0630ad47 and a load average of 40 to 90, the medians of three rounds over the streamed scan of the same commit are unchanged within the noise:

| Profile | Funnel | Top campaigns | A channel by region | A channel by event type |
|---|---|---|---|---|
| `reference` | 0.34 | 0.20 | 0.25 | 0.34 |
| `no-sessions` | 0.39 | 0.71 | 0.57 | 0.71 |
| `visitors` | 0.39 | 0.27 | Not finished | 0.74 |

## What was deleted

`bench query-node --scan-clients 300 --warmup 70s` with both tiers at 380 MiB, a quarter of the bytes read. **Single runs**, two at a time on a busy machine; compare only within a row.

| Question | With | Without | Verdict |
|---|---|---|---|
| Shared passes | 9.0 s mean latency; 65 ms of CPU a scan | 25 s and more; 355 ms. 364 ms if nothing is streamed. | **They stay.** A miss would have to cost about a fifth of today's. |
| Streaming a scan whose loads cost more | 9.1 s; 66 ms | 7.5 s; 49 ms | Deleted, with `ScanDemand`. A shard that exceeds the cache is still streamed, so the streaming code stays. |
| The disk tier planned by request class; without: by saved CPU time | 5.4 s; 33 ms | 5.0 s; 31 ms | Replaced. The second build also lacks that streaming. |

The disk tier's manifest, its stored dictionaries, the copies of standby shards and all prefetching to disk went without a measurement of their own: they saved a load of 50 ns a row, which now costs about 10.
The disk tier itself stays for indexes, columns from pages and remote stores.

The cache's periodic passes over all blocks fell from eleven to two, and its scheduler thread from 1.4% to 0.5% of a core on `bench query-node`.
Loading and merging fresh rows still takes 3.6%, two thirds of it in merges; [merging less](live-segments.md#merge-policy) costs the scans more than it saves.
