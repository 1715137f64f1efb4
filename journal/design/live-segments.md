# The cost of live segments

One run of the [one-node model](cold-start.md) without ingest gave about 150 scans/s, against 107 with it. That suggested a large, removable cost of fresh data.

**Method.** That model (two pinned cores, 8 GiB, 100 million rows in 8 shards, 300 clients, 10,000 records/s), with `writer.checkpoint_interval=1s` to approximate several writers.
Temporary timers attributed the kernels' elapsed time to segments by level and size, and async-profiler sampled the CPU. The machine was overloaded: with unchanged code, throughput
varied from 103 to 163 scans/s within 30 s. So the difference above is within the noise, and all figures here are shares of the scan threads' time.
Each is from one or two profiles of 20 to 60 s. Ingest ran for 13 minutes, so no level-1 segment reached the target size.

## Where the time goes

After 10 minutes of ingest, with the changes below:

| Segments | Read per shard and funnel | Share of the kernels' time |
|---|---|---|
| Level 0 | 2.2 | 12% |
| Level 1 | 1.6 | 17% |
| Late rows of the backfill | About 1 | 1% |
| Backfill | 1.7 | 58% |
| Pruning and searching across segments | | 12% |

Most of the live share is work on runs: 80% of the scans read all fresh rows, and each segment boundary splits every active session. A segment of 10,000 rows has 3,000 runs, and one of 2.2 million has 40,000.

The other suspects were small. Loads and merges, on their own threads, equal 3%. Index builds other than the span index take 2%, and opening a shard's view and readers about 1%.
Span index builds are a cost of warm-up: 15% after 75 s of load, 8% after 100 s, 1% after 200 s.

## Changes

They were measured together, each by the samples of the code that it affects. The sum, about 2%, is too small to show in throughput on that machine.

| Change | Code | Before | After |
|---|---|---|---|
| Small segments keep constant runs. A few mixed runs had made session attributes flat, so grouped funnels split every run by row. | `MixedRuns.addPieces` | 2.3 to 2.4% | 1.0 to 1.2% |
| Block names are interned, so a lookup does not compare their parts. | `SegmentReader.findBlock` | 3.2 to 3.5% | 2.3 to 2.5% |
| No row index on the newest segment, which the next commit replaces. | `RowIndex.tryBuildIndex` | 0.2 to 0.3% | 0.1 to 0.2% |

## Merge policy

| Merge ratio of level 0, 60 s each | Level-0 segments read | Their time per 100 of listing, reading and counting in backfill segments | Loads and merges |
|---|---|---|---|
| 2 (kept) | 2.2 | 27 | 3.3% |
| 8 | 1.7 | 24 | 3.7% |
| 1,000, which leaves one segment | 1.1 | 29 | 7.7% |

With one segment, its indexes are rebuilt every second. A ratio of 8 gains under 1% here, which is within the noise, and less on a node that serves fewer scans per merge.
Other shard counts per core and other ratios for level 1 were not tried.
