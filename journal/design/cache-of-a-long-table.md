# The cache of a table that is ten times larger

## Problem

`bench history` finished 24.5 of 100 scans/s, stalled even at 10 with a third of the cores busy, and kept 24% of the table resident under a limit of 10%.
All figures here are **single runs on a busy machine** (load average 35 to 107 on 32 cores), with other changes merged in between. They locate costs; they are no alternating comparison.

| Evidence | Cause |
|---|---|
| Thread dumps of e6de64a2's cache: 19 of 30 scheduler cores waited in `LoadMemory` or for a fetch | A rare column was loaded on the scan's core. Fixed with the fair shares. |
| Dashboard p99 of 7 s with only 16 scans at a time; `loglake_query_sharing_scans` was 1 on all nodes | Cached dashboards joined the passes of cold scans. |
| 22% of the CPU built token indexes | A day of a shard has 83,000 rows, and small segments were always indexed. |
| Resident bytes of 2 × used + 64 MiB | The allocator kept free pages whatever `cache.memory_size` said. |
| 74 MB allocated of 158 MB resident, once that was bounded | A hole whose pages had been released was used last, so best fit was lost. |
| 29% of the CPU sorted rows again | The plan kept small row orders off the disk, in memory that the last day had taken. |

The run with 42 unfinished scans was not reproduced, so a deadlock is not excluded; no dump showed one.

## Roofline

The last day's blocks in use take about 65 of a node's 158 MB. An ad hoc scan reads 35 million rows, a long one 125 million. If all were streamed at 15 ns a row, 100 scans/s would take 6 cores,
plus about 2 for dashboards and 2 for lookups: 0.1 core-seconds a scan. These are estimates.

## Changes

"One node" is a sixth of the benchmark: `--scale 0.005 --nodes query=1,catalog=1,writer=1 --cores 6 --scans 40 --lookups 33 --ingest-rate 1667 --set blob.min_replicas=1`.

| Added | Full size: scheduled and finished scans/s; core-s a scan; resident | One node: core-s a scan; MB/s loaded; MB in the tier |
|---|---|---|
| Nothing | 12, 9.3; 1.12; 24% | |
| Streamed scans, daily files, a segment a day, protection of the last day, resident target | 60, 15.2; 0.89; 10% | |
| Old rows are indexed at 32 requests; lookups share one segment and keep only the keys of old rows; protected scans join no pass | | 0.088; 55 to 79; 90 |
| The plan of the tiers leaves out protected blocks; old rows omit the cluster column | | 0.073; 34 to 119; 65 to 108 |
| Small holes are filled first; also fewer shards, faster encodings and a new cost of loads from other work | 100, 52.5; 0.255; 10% | 0.067, two fifths of it compilation on two free cores; 15 to 30; 126 |

The overload guard acted in all three full-size runs. In the last one the query nodes got 13 cores, because scan threads have a lower priority than the machine's other work, so it has no valid latency.
Its CPU: streamed scans 24%, cached kernels 13%, lookups 13%, large loads 11%, the optimizing compiler 10%, blob reads 6%.

## What failed

- A segment a day by itself made things worse. Its segments fell under the limits for small ones, so they were always indexed and were loaded on the threads of fresh rows, and a lookup built 30 segments instead of 2.
- The resident target by itself halved the useful memory, through the fragmentation above.
- A hard resident limit was not built: it would fail queries that e72d234 answers. The tier shrinks to its protected share instead.

## Open

- The first 40 s after a restart build a backlog: code is compiled, and every lookup reads pages of all 30 days.
- An eviction lists all blocks under the cache's lock, for which lookups wait when a low-priority thread holds it.
- With six nodes the recent blocks in use grew to 110 MB a node, above the protected 88 MB. Scans routed to standbys are the likely cause.

## Two later runs, at 340f7f20

Both are full size, with no change in between. **Both miss the floors.**

| | Run 1 | Run 2 |
|---|---|---|
| Machine | Idle at the start; profiler and thread dumps | Shared with other work, load average about 70 |
| Warm-up, measured time (s) | 50, 30 | 120, 120 |
| Busy blob and query cores, measured time | 19.2 | 9.1 |
| Finished scans/s | 120.5, with the warm-up's backlog | 21.0, under the overload guard |
| Core-seconds a scan | 0.160 | 0.433 |
| Dashboard, ad hoc, long p99 (s) | 6.29, 11.65, 9.63 | infinite |
| Lookup p99 (s) | 0.67 | 23.4 |
| Failed queries | 0 | 9,595 |
| Most resident bytes over stored bytes | 10.6% | 12.7% |
| Answers equal to the oracle | 9 of 9 | 192 of 192 |

Run 1 used 27 to 30 cores from 10 to 60 s, and its backlog had drained at 70 s. Its last 10 s, which had no burst of dashboards, took 13 cores,
with a p99 of 86 ms for dashboards, 671 ms for ad hoc scans and 82 ms for lookups. That is too short to show a steady state.
In run 2's warm-up, lookups mostly finished at 60 to 90 of 200 a second, and scans at about 5. Scan threads have a lower priority than lookups, which is the likely reason; this run was not profiled.

| Share of the query nodes' CPU in run 1 (rows overlap) | 5 to 25 s | 50 to 70 s |
|---|---|---|
| Optimizing compiler | 23% | 8% |
| Scan threads | 23% | 36% |
| Large loads | 19% | 20% |
| Lookups and their loads | 11% | 6% |
| Page decompression | 6% | 14% |
| `CoveringScan.addSegment` and `FunnelKernel.computeParts` | 4% | 5% |
| Selection and removal of eviction victims | 0.4% | 0.6% |

- No thread waited for the cache's lock in run 1's dumps.
- Reuse of dashboard results would save little in the kernels.
- The nodes evicted 850 to 1,130 MB/s from memory tiers of 798 MB after 30 s. Recent blocks in use grew to 611 MB, above the protected 559 MB.
- Not tried: fewer loads of old days in a full cache, fewer pages for a cold lookup, and less compilation after a restart.
