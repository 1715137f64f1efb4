# Capped caches on separate machines

## Problem

With both tiers at 25% of the bytes read, 26 two-core nodes gave a p50 of 112 s, where [one machine](shared-scans.md) had predicted under 10 s.

**Method.** Six two-core `blob,query` machines and one for the other roles, `bench peak load --lookups 46 --connections 600` at scale 0.029 (97 million rows a node, 300 scan clients), with
`cache.memory_size` and `cache.disk_size` at 350 MiB, from new processes. Each row is **one run**. The table grew between runs, and loads and kernels became cheaper, so
byte counts decided most choices. They came from temporary counters by kind of block, and a trace of the passes.

Six nodes did not reproduce the collapse: the first cycle took 55 s, and later ones 9 to 14 s. They did show these defects, of which the first and last probably grow with slower machines and more remote files.

| Defect | Evidence |
|---|---|
| A task with hits ran ahead while others waited for loads, and started all passes | Ten passes were open at once, for up to 4.2 s each instead of 0.4 s. |
| The disk tier dropped the file of a block that a pass had just read, and wrote it again | 900 to 1,070 MB written in 20 s, on the threads of queries |
| One refused segment made the covering kernel decline, and suspended its shape for 30 queries | Campaigns took 14.5% of the CPU, all in the general kernel. |
| Scans that waited for one load all built the same index | 111 MB built in 20 s of an index that lacked 9 MB; 9 MB afterwards |
| A rebuilt row order counted as no request, so it was never admitted again | Sorting took 1.9 s of 20; 0.2 s afterwards. |
| The second stage of a funnel on hot keys waited another cycle | Funnel p99 15 to 16 s, campaign p99 11 s; equal afterwards |
| The balancer saw an underloaded node as busy, because its short cycles rebuild indexes more often | One node had 310 waiting tasks and the others 30 to 70, and a shard moved between two of those. |
| In the first seconds, 1 to 10 scans went to other candidates for all shards of a node, and each started a prefetch | Nodes held three times their own rows. |
| Remote files cost the same as local ones | From reading the code. Hot keys' files are spread over all nodes, so at 26 nodes 88% of them are remote. |

## Roofline

A node reads about 1.5 GB, and keeps 0.55 GB beside the open passes. The other 0.95 GB take 3 to 8 ns a byte to rebuild, or 4.7 core-seconds a cycle. 300 scans take about 3.3 with all
their indexes. Scans and loads get 1.35 of the two cores, so **a cycle takes at least 5.9 s**. The goal of 4 s needs cheaper loads and kernels; no eviction order reaches it.

## Changes

| Change, cumulative | Rows a node (millions); cap | p50 / p99 (s), by 10 s | Remark |
|---|---|---|---|
| None (`9322ea8`) | 97; 25% | 9 to 14 / 10 to 15 | |
| Two open passes; a planned disk tier | 100; 24% | 9 to 12 / 11 to 17 | Each missing block is loaded once a cycle. Disk writes fell to 5 MB in 20 s. This row and the next three force the hottest key into stripes. |
| Measured index costs, remote costs, the oldest query first, no refusal of covering indexes | 103; 24% | 10 to 13 / 12 to 15 | No gain in p50: one node had 14 shards, others 10. |
| One build an index; an evicted column waits for its own miss; cheaper loads (`a86eec5`); a new layout | 113; 21% | 8 to 10 / 9 to 11 | |
| Lookups test the cached keys; balancing by the cost of passes | 116; 25% | 7 to 10 / 8 to 11 | Page reads of lookups had taken 5% of the CPU. |

| Each tier | Code | Rows a node (millions) | Seconds of the load | p50 / p99 (s) | Scans/s |
|---|---|---|---|---|---|
| Default | After `282b14f` | 100 | 60 to 110, by 10 s | 2.1 to 3.2 / 2.7 to 4.2 | 127 |
| 780 MiB (50%) | `25faeeb`, less a few commits | 106 | 130 to 180, by 10 s | 4.6 to 6.6 / 5.8 to 8.1 | 56 |
| 350 MiB (25%) | `282b14f` | 98 | 140 to 220 | **6.9 / 9.1** | 42 |
| 375 MiB (25%) | `25faeeb`, less a few commits | 103 | 140 to 220 | **7.9 / 11.4** | 38 |
| 85 MiB (5%) | `8110a1a`, with stripes | 120 | 70 to 160, by 10 s | 28 to 48 / 28 to 49 | About 7 |

In both runs at 25%, 12 of 12 sampled answers equalled the oracle. The first of them took 40 s for its first cycle, and 10 to 17 s for the others of its first two minutes.


Indexes cost from 1 ns a byte (run boundaries) to 170 (span index) to rebuild, and columns 3 to 10. Measuring that mainly evicts step bitmaps, at 4 ns a byte, in place of columns, and showed no gain by itself.
It stays because no constant fits all kinds of index.

## Rejected

| Option | Why |
|---|---|
| Compress the disk tier | Its files shrink only 1.36 times with zlib level 1. At 1 ns a byte, decompression would take over half of the saving. Not built. The Parquet replica already is the compressed copy, so the tiers hold the row order, indexes and remote rows first. |
| Keep the newest rows whole, and let their scans overtake | Half of the scans need the newest quarter of the segments, which is the whole memory tier. The other scans would then wait an estimated 15 to 17 s. Not built. |
| Read old rows only in every second cycle | An estimated 16% less p50 for 1.7 times the p99. Not built. |
| Return free pages beyond an eighth of the used memory | Resident memory fell from 610 to 730 MB to about 480, but p50 was 7.4 to 10 s, with a 5% larger table. Reverted. |

## What the caps do not bound

The blocks of the open passes stay even if they exceed the memory tier, because evicting them would load a shard once for each scan. That happens at 5%, and for a hot bucket that is not striped, which may have three quarters of a node's rows.
At a cap of 393 MB, the largest of 60 samples was 464 MB on one node, and at most 395 MB on the others. The allocator also keeps up to as many free pages as used ones.

## Varied clients

Blocks of rare columns had started at a score of 0.3, above the indexes of old segments. They now rank below every block that an ordinary scan has requested in four minutes.
With default sizes, 125 million rows a node and 30 varied clients, a sampled node kept the ordinary columns and indexes in memory, and the varied columns and indexes mostly on disk.
Nodes read 2 to 38 MB/s from the disk tier, and none shared scans. Funnel p99 was 3.2 to 7.2 s by 10 s after the first 90 s, against 3.0 to 4.0 s before.
The first varied scans still took up to 245 s, with little reloading: they load their columns within the [limited CPU share](scheduling.md).

## On 26 machines

Six nodes did not predict them. With 380 MiB in each tier and 2.9 billion rows, `2df01ca` had a p50 of 25 s and a p99 of 44 s. In a run of `282b14f`, cycles took 17 to 55 s, and for three minutes one node held the whole queue.
That node had 2 GB of evicted blocks of shards that it no longer served, probably from a zone outage just before. Balancing under passes is the suspect; the later run was not examined.
