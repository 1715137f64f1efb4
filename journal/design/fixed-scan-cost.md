# The fixed cost of a scan on a node

**Problem.** A line through two cluster runs put it at 5 ms, three quarters of a scan on 265 nodes. After [the merge](cost-of-the-merge.md), one machine also did 0.90 of e72d234's scans.
The targets were 40% of the fixed cost of e6de64a2, and 1.25 times the scans.

**Result.** Scans are 1.31 times e72d234's, by the medians. **The fixed cost is 65 to 70%, so its target is missed.** About half of that gain comes from fewer shards, which a table
of over 36 million rows a core does not get. There the cost should be 80 to 85%.

## The peak on one machine

32-core AMD EPYC, alternating runs, the command of [cost-of-the-merge.md](cost-of-the-merge.md). New is 5e3a4c5c, which also has other work. All 24 sampled answers of each run were right.

| | e72d234 1 | new 1 | e72d234 2 | new 2 | e72d234 3 | new 3 |
|---|---|---|---|---|---|---|
| Wait for the host's CPUs (s) | **619** | 94 | 11 | 26 | 15 | 21 |
| Scans/s | 457 | 706 | 563 | 693 | 541 | 748 |
| Core-ms a scan | 55.7 | 39.0 | 50.6 | 40.8 | 51.7 | 38.3 |
| Funnel p99 (s) | 1.12 | 0.63 | 0.86 | 0.63 | 0.94 | 0.56 |

The first old run was on a contended host. The other pairs give 1.23 and 1.38.

## Method for the fixed cost

`bench peak --scale 0.00005 --nodes query=2,blob=1,writer=1,catalog=1,kafka=1 --cores 4 --scan-clients 40 --lookups 1 --set query.min_shard_rows=1000`: a million rows with live level-0 files.
An empty range would skip all segments, and so understate the cost. Row work is still about a tenth. *Task CPU* is the query processes' CPU by async-profiler, without the compilers,
SQL sessions and catalog reads. The machine (Intel Xeon) had a load average of 60 to 115, so runs at different times are divided by the CPU of parsing and binding, whose code did not change.

| Side by side, core-ms a scan on both nodes | 1 | 2 | 3 |
|---|---|---|---|
| e6de64a2: task CPU; all | 2.22; 3.66 | 2.64; 4.39 | 3.09; 6.59 |
| 21ce4bb1, with fair shares and the choice of the scan path | 1.55; 2.83 | 1.72; 3.17 | 2.08; 4.70 |
| Ratio of task CPU; the same relative to parsing | 0.70; 0.75 | 0.65; 0.69 | 0.67; 0.78 |

So a node paid 1.1 to 1.5 ms here, not 5. The clusters' figure also has their tunnels, steal time, compilation and background loads.

| Change, cumulative | Task CPU over parsing, two runs | Own gain |
|---|---|---|
| None | 4.11, 4.33 | |
| Binary plans and headers (`RecordCodec`), and compression from 2 kB. This build also added the choice of the scan path, then about 4%. | 4.02, 3.75 | 8% |
| 8 shards instead of 16 | 3.32, 3.34 | 14% |
| One step for a busy node's task, one reading of each peer for a stage, no use counts for owned shards | 3.26, 3.01 | 6%, within the noise |
| Loops instead of streams in a task's set-up | 3.10, 2.88 | 5%, within the noise |

In profiles of three nodes, JSON was 6.5% of all samples, stream pipelines outside SQL sessions 12%, combining a task's steps 2.8% and routing 1.1%.

## Shards

One node with 40 million rows, side by side, one run: 16 shards cost 6.87 core-ms a scan, and 4 shards 5.74. That is 0.1 ms a shard. A shard binds each of its segments, and one of
2 million rows is a single segment for its whole history, so a short range prunes nothing. Shards now aim at 6 to 12 million rows, with at least three a node and about one a core.
This is probably most of the peak's gain, where 128 ranges became 32; it was not measured alone there. A single client's campaigns took 7 to 8 ms with both counts. The latency of one
expensive query on an idle cluster was not measured, and may rise, because one shard a core balances worse.

A target of 24 million rows would also halve the shards of the full-size peak. By calculation it saves 5 to 10% on 200 nodes, but raises their static imbalance from 7% to 17%,
and doubles the memory that a step pins. It was not chosen; `query.min_shard_rows=20000000` tries it.

## The 46% of slice reads that missed

The counter took every read of the object store for a miss. With 200 lookups/s it showed 8,245 to 8,705 misses for about 290 hits. Without lookups and files that are divided by bucket, it shows
180 to 214 for 260. A trace of two nodes found the rest in two groups: compacted files that have all buckets, and the first three files of each writer, while subscriptions were still
incomplete. The 16 later level-0 files had no miss. So pushing works here; the 265 nodes were not traced. A path does not tell a file's level, so small compaction outputs still count.

## Tried or considered, and not kept

| Option | Result |
|---|---|
| Span indexes from 8,192 rows instead of 65,536 (`7599696a`) | Reading runs fell from 9.3% to 8.2% of the samples; 4.19 against 4.20 core-ms a scan, side by side. |
| Short ranges on half of the nodes | Standbys are spread over both other zones, so warm copies allow only two thirds. |
| Each scan skips a random node of three (`7599696a`) | 3.48 against 3.80, one run each, at unequal load. It needs all standbys warm, and builds their indexes and partial results twice. Behind tunnels it may gain more. |
| A cache of decoded fragments | Not built. Decoding is now 2% of task CPU, and time literals differ in every query. |
| A cache of segment bindings | Not built. Block lookups are about 3%; the rest of a binding depends on the time range. |
| Starting tasks on the I/O thread | Not built. The hand-off is about 3%, and opening a snapshot can block. |

**Wrong guesses.** JSON and routing were expected to dominate. A first comparison showed 6.9 against 3.8 core-ms, of which a part was the machine's load and the compiler.

**What is left** has no method over 2.5%. Of task CPU, the coordinator's stages take 23%, RPC threads 12%, starting tasks 6%, finishing them 9%, and steps 42%, of which
about 16 points analyze the plan. Analyzing the same pipeline a second time cost about a quarter of the first, which suggests misses of the CPU caches rather than instructions. The next
step would be to analyze the plan once, on the coordinator, and send kernel descriptions. Not run: 1 against 12 query processes, and combiners under load.
