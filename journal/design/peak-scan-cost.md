# The CPU cost of a scan at peak

**Problem.** The peak benchmark is a closed loop, so its latency follows the CPU per scan. On real machines a funnel cost 2.0 ns a row in range, against 1.2 in
`scripts/benchmark-scan` on the same machine. The floor needed about half.

**Result: missed.** No design that was tried gives 2. Campaigns and stripes are unchanged within the noise. Both commits also differ in other work.

| | `9322ea8` | `358aed4` |
|---|---|---|
| Scans/s on the cluster, seconds 180 to 310 | 121; 132 in an earlier run | 153 |
| Funnel samples per campaign sample, on the six nodes | 3.2 to 3.9 | 2.5 to 2.9 |
| `scripts/benchmark-scan 100 mix/funnel` side by side, ns a row | 0.94, 1.19, 0.98 | 0.88, 1.10, 1.03 |
| Its cheapest query, ms; the cause was not found | 0.28, 0.42, 0.41 | 0.48, 0.80, 0.61 |
| Its cache, bytes a row | 9.8 | 11.3 |

**Method.** "In process" loads two builds into one JVM on the table of `scripts/benchmark-scan`, alternates them query by query, compares their answers, and takes the mean thread
CPU time of 100 to 1,500 queries. The machine had a load of 15 to 50 on 32 cores, so only ratios compare, and each is from one run. "The cluster" is six two-core nodes at
scale 0.029, with 97 million rows each and 300 scan clients. It has no stripes.

## Where a node's CPU goes

Percent of the samples of one process, after about 280 s of load:

| | `9322ea8` | Just before `fabb801` |
|---|---|---|
| Funnels | 58.3 | 52.7 |
| - reading runs at a time bound, under a row condition or without an index | 18.1 | 14.2 |
| - listing runs and numbering units | 11.3 | 11.1 |
| - pruning, reading pieces, searching | 14.8 | 11.4 |
| - binding segments and reading indexes | 6.5 | 8.5 |
| - building span indexes | 3.1 | 1.9 |
| Campaigns | 17.1 | 18.1 |
| SQL sessions, coordination, RPC and lookups | 10.7 | 10.8 |
| Optimizing compiler | 3.8 | 5.2 |
| Loads and merges of small segments | 2.1 | 1.3 |
| Garbage collection | 0.7 | 0.9 |

The machines' speed drifts by more than these changes gain, so the ratio of funnel to campaign samples is the better measure. It fell from 3.4 on one node to 2.5 to 2.9 on the six.

## Why the cluster pays more than the microbenchmark

| Cause | Experiment | Result |
|---|---|---|
| Other tenants' memory traffic | A C program on the six nodes, at three times | A dependent miss takes 190 to 530 ns, an overlapped one 16 to 30, and a sequential line 2.2 to 6. Equal nodes differ by up to 1.6 times in CPU per run. |
| The microbenchmark keeps each query's best of four passes | The mean of fresh queries, in separate runs | 1.03 to 1.07 ns a row against 0.95 |
| Missing span indexes, and their builds | Counters and a profile after 200 to 260 s | 13 to 19% of the steps were not indexed, and builds were 9% of a funnel. |
| `--scale` keeps 50 million users | Counters | Most units have one run, where the microbenchmark's have 3.5. Costs per unit weigh more, and the search less. `-Dscan.userCount=500000` models scale 1/8. |
| Not a cause: a warm third-level cache | Each query twice in a row | The second is only 1.05 to 1.17 times as fast. |
| Not a cause: small pages | `smaps_rollup` | 92 to 95% of the process is in huge pages. |

With every part computed twice at 2,500 runs, the second time took 0.66 of the first. So a third of those stages is cache misses, and no sharing of misses between
queued funnels could gain more than 1.5 times there. Whether a node's two cores are hyperthreads of one was not tested.

## SIMD across keys lost

`7f526a6` replaces the span index by a transposed copy of each segment: 32 keys a vector, 16 bits a row for a rounded time and the run, and a bitmap per step. One recurrence
without branches serves any steps, window, session condition and group. Keys whose rounded times or late rows leave doubt take the old stages.

| Speed over the span index | 1 minute | 30 minutes | Grouped | By platform | Mix | Scans/s on the cluster |
|---|---|---|---|---|---|---|
| | 1.12 | 1.13 | 0.69 | 0.66 | 0.87 | About 103 against 135, at different times |

**I had estimated 2.6 times for the first two.** The counts were right: 107,000 vectors and 41,000 loads and stores of a key's state per shard. But a vector took 5 ns in the
recurrence and as much again to fetch and clip, and a state 21 ns, which is more than a decided run costs with the span index. It would also take an estimated 2.7 more bytes a row.

## Changes

Speed of the funnel mix in process over the row before:

| Change | Gain | Kept |
|---|---|---|
| The span index stores the time rank of a run's latest chain instead of three marks; bounds become bytes by vector instructions | 1.08 | Yes |
| The pruner compares exact times, a vector of runs at once, and raises a level where they prove a chain | 1.07 | Yes |
| Unit tables and time searches load their lines in loops of their own | 1.03 | Yes |
| Reading a step's bitmap also for runs without the step | 0.99 | No |
| Units of one run skip the pruner, which fell from 14% to 9% of the profile; with the next row | 1.02 | Yes |
| Interpolation in time searches, which rose from 6% to 8% of the profile; campaigns 0.97 | | No |
| One pass builds all recent prefixes of a segment | 1.03 to 1.08 | Yes |
| Step ranks | 1.09 | Yes |

The last four rows used 500,000 users. The product of the gains is 1.4, but all together measured 1.16, 1.17 and 1.28 with 500,000 users, and 1.11, 1.14 and 1.20 with the default. The rows from the third on ran with
the compiler's trap limits at 0, and several before all indexes were built, so they overstate the steady gain.

Counters had shown that the pruner's 64 repeating time slots kept 1.3 to 1.7 times the pieces that exact times do. The times of the missing step's rows would remove a further
quarter, at a cache miss each; that was not built.

**One pass does not make a cold start cheaper.** Prefixes become known over hundreds of funnels, so the first segments take several passes: 180 to 220 ns a row in all, against 165
for an incomplete set of single blocks. Funnels that are not yet frequent as a whole now start an eighth as many passes; that was not timed. The gain is for later segments and
standby copies: after 200 s, 93 to 97% of the selected runs of large segments had a complete index.

| Other experiment | Result |
|---|---|
| `-XX:-UseFPUForSpilling`, JVMs side by side on one core | Funnels 1.03, campaigns 1.02. Kept. |
| With it, the parallel collector without compressed pointers; no safepoints in counted loops | 1.01; 0.98 |
| `Unsafe` instead of memory segments | 1.01 |
| Parts of 3,500, 7,000 and 28,000 runs instead of 14,000, at random on the cluster | The largest is about 4% slower; the others are equal |
| Segments of 1 million rows | 0.97 |
| Shared passes by shard in a warm cache, on and off every 20 s | About 100 scans/s against 125 |
| Sparse values of a covering index built from the column's entries | The build takes 0.4 of the time. Kept. |
| No covering index for an unselective aggregate whose column varies within the runs of many keys | 127 against 86 core-ms had been measured for the general kernel. A later run on a busier machine gave 122, so the gain is unconfirmed. |
