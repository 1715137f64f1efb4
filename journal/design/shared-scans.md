# Shared scans and cheaper loads

## Problem

With the cache at 25% of the bytes read and no disk tier, no scan of `bench peak` finished: each of 300 queued scans reloaded the same
segments in turn, at 300 ns a row. The same cost made a cold 510-core cluster take 130 to 180 s for its first scans.

Unless a section says otherwise, figures are single runs of `bench peak --scale 0.005` (100 million rows, one query node with `node.cores=3`, 300 scan
clients) on five cores of a machine with a load average of 15 to 500. Equal runs differed by up to 1.7 times in CPU time, so profile shares and byte
counts decided most choices. The kernels also got three times faster during this work, which raised every ratio to the uncapped run.

## Order of work

| Design | Verdict |
|---|---|
| Let all 300 scans block on their loads, and load the segment with the most waiters | Not built. It needs a thread and a kernel's state per scan, and funnels pin a whole shard each. |
| A miss promotes all queued work on that shard | Not built. The oldest task scans up to 16 shards in one step, so it would open them all at once. |
| A cursor that circles over the shards, and parks other tasks | Not built. A long or blocked task stops the circle, unless there are timeouts. |
| **Passes with deadlines** (63e98b6) | Chosen. A pass is only a deadline that its members share, so the existing scheduler runs it, and an idle core starts the next one. The circle follows from first-in, first-out passes. |

Tasks whose rows are all cached do not overtake the others. In a closed loop their clients would come back with long ranges, and lengthen the cycle that sets p99.

A task queues only its first step, and replaces that entry when it joins passes. Without this, the 300 tasks that were queued before the first miss would
each have started passes of their own.

## Each change at a 25% cap (500 MiB), without a disk tier

| Change | Effect |
|---|---|
| None | No scan finishes. |
| Passes, whose blocks are evicted last | p99 12.1 s and 0.117 core-seconds a scan, against 7.0 s and 0.061 uncapped. Every cycle reloaded 6.2 of 7 bytes a row: request counts kept the newest segments with all their indexes, and nothing of the others. |
| Request counts capped at 8; a higher miss cost for the row order | Sorting fell from 9% to 0.5% of the CPU, and loads to 4.9 bytes a row. Only the times and three columns that vary within sessions are still reloaded. p99 5.9 s and 0.060 core-seconds, on a quieter machine and together with the next row. |
| No optional index in a segment that had to rebuild a block | Index builds fell from 15% to 8% of the CPU. Replaced: it also refused indexes of 0.04 bytes a row, which would have stayed. |
| Admit an index if its value exceeds the highest value evicted lately | Failed. One eviction of a valuable block set the threshold to 945 for minutes, where the margin was about 70. |
| Admit it if it would be among the best blocks that fit (70aaa5e) | Kept. The run index of `category_id`, 1.6 bytes a row, is no longer built; step bitmaps stay. No gain in total CPU showed through the noise. |
| Build a never-seen index at its first request | Bitmaps of single categories: 167 MB built and evicted in 20 s, 4% of the CPU. At the second request: 15 MB. |
| Admit covering indexes by size alone, whatever their request count | They were used more, but the other indexes were rebuilt more. No gain; reverted. |

Other caps found three more faults:

| Cap | Fault | Fix |
|---|---|---|
| 25% in each tier | While passes used the reserve, every insertion sorted all blocks and evicted none: 54% of the CPU, p99 90 s. | Remember the excess. p99 7 s. |
| 25% with a disk tier | Ranking blocks for eviction took 8% of the CPU. | Rank only those in memory, in a heap: 0.4% (measured with both tiers capped). |
| 5%, no disk tier | Step bitmaps were refused although 120 funnels a pass read them. p50 23 s. | Build small indexes that one pass reads often: 13 s. |

## Cold loads

`CacheBenchmark cold` loads 12 columns of 9 million rows. The table gives loader CPU on the busy machine, and the share of zstd, whose work is constant.

| Change | ns a row | zstd |
|---|---|---|
| Before | 210 to 243 | 9.5% |
| Merge the sorted files key by key; copy contiguous runs whole; keep only the non-NULL numbers; look up integer codes in the dictionary's own table (11154a6) | 133 to 176 | 16% |
| Reuse the page buffers, with NULLs decoded through a bitmap | 125 to 163 | 17% |
| File positions stored as extents, a change that saves 2.7 bytes a row | 205 to 210 | 14% |
| Decode the extents once for consecutive loads of a segment | 157 to 166 | 15% |
| Integer codes without a branch on NULL | No change; reverted | |

The four parts of the second row share their data structures and were not timed apart. No array has 8 bytes for every row of a segment any more, except for one hot key or a dense column without codes.
Parquet dictionary ids already mapped straight to cache codes. Not tried: copying run-length pages without expanding them, which the profile limits to a gain of 10%.

## A cold process is mostly compilation

A one-core query node with 25 million rows, which also coordinated all 300 clients, answered its first scans after 35 to 38 s and was steady after 120 s.
Loads took 4 s of CPU, and the optimizing compiler about 50 s. No method took it more than 1.7 s.

| Option | Effect |
|---|---|
| No inlining of the generated parser's lookahead methods | Kept. They were about 12 of 81 s of compile time; not timed alone. |
| `-XX:InlineSmallCode=1000 -XX:MaxInlineLevel=9` | With the row above, the compiler finished 25 s sooner on three cores. Alone, no gain on one core. Not used. |
| Keep empty slabs; copy blocks to disk only once warm; fetch all columns in use at the first miss | From profiles of separate machines, where first touches of pages took 3 to 4% and the copies 5 s a node. Not timed. |

## The cluster column was chosen by chance

One run's session attributes took five times their usual memory, and its funnels were slow. The node had sampled whichever file it loaded first, and had chosen a coarser
column than the session. A first fix sampled the shard's largest file, and 5 of 57 machines still chose `campaign_id`. They owned stripes, whose only files
with several buckets are probably those of late rows; a test with such a file reproduces the wrong choice. The sample now comes from the file of the table with the most ordinary rows per bucket.

## Dictionaries

Boxed keys took an estimated 50 to 100 bytes a value, and each column could also keep 256 translation arrays. A value now takes 17 to 34 bytes plus its text, and
all dictionaries and translations share a sixteenth of the heap; the reference queries use 1.8 MB. Evicting a dictionary would invalidate every block that has its codes,
so one that cannot grow stops accepting values instead, as one that overflows does. A manifest whose dictionaries no longer fit is not restored.

## Final figures

At 161f255, with the flags above, `--warmup 60s --duration 25s --lookups 20`, empty caches at each start and 113 to 124 million rows. The five caps ran in turn,
three times, on the shared machine. Uncapped, the cache held 1,529 MiB; 25% is 382 MiB. The disk tier was in the page cache, and the blob node on the same machine.
Every sampled answer of the runs that finished scans equalled the oracle.

| Memory | Disk | Scan p99 (s), rounds 1, 2, 3 | Over uncapped, rounds 1 and 3 | Core-seconds a scan, rounds 1 and 3 |
|---|---|---|---|---|
| Uncapped | None | 2.18, 69.9, 1.82 | | 0.020, 0.017 |
| 25% | Uncapped | 2.83, 95.9, 2.27 | 1.3, 1.25 | 0.024, 0.020 |
| 50% | None | 4.24, 6.72, 5.51 | 1.9, 3.0 | 0.040, 0.051 |
| 25% | 25% | 4.88, 7.48, 22.9 | 2.2, 12.6 | 0.053, 0.088 |
| 25% | None | 7.70, 8.66, 8.23 | 3.5, 4.5 | 0.082, 0.104 |

Round 1 had a load average of 30 to 40, the others 60 to 170. In the first two runs of round 2 the node got 1.5 cores and was still cold when the measurement began,
so that round has no ratios. The 22.9 s of round 3 had a p50 of 8.7 s, and was not diagnosed.

**The target of 2 is met only with an uncapped disk tier.** A closed loop has p99 ≈ (300 scans + loads of a cycle) ÷ cores. In round 1 the 300 scans take 6.1 core-seconds uncapped.
At 25% without disk, a cycle fetches 750 MB (6.4 bytes a row) and decodes it in 7.2 core-seconds, so even free indexes would give 2.2; the rest of 3.5 is scans without
their indexes, garbage collection, and compilation spread over fewer scans. The four columns that vary within sessions are at least 4.9 bytes a row to fetch. On separate machines the network adds 9 ms of CPU per MB,
about as much again as decoding.

`CacheBenchmark cold` at cf835a4 and at the final code, side by side on two cores each, three times; CPU in ns a row:

| | Loader threads, compiled (median of the last five rounds) | Loader threads, first round | Process, first round |
|---|---|---|---|
| Before | 219, 222, 234 | 952, 600, 998 | 1,481, 1,040, 1,656 |
| After | 146, 147, 151 | 373, 318, 300 | 964, 789, 768 |

The goal of 80 is missed. Decompression alone is about 23 of these nanoseconds.
