# Letting no node decide a query's latency

**Problem.** [At full size](../studies/full-size/README.md), half of the nodes finished a typical scan after 0.4 s and the last after 2.9 s, while the cluster was 19% idle.
Half of the scans waited for one short arc of the ring with three weak machines. A lost zone cut throughput to a fifth, and its return was as bad.

## The trace

A worker divides each task's time into phases, and the sender adds the transit from its own clock and the worker's duration. A combiner passes on its tasks, and the coordinator keeps a summary.
Every query is traced. For a funnel of 407 tasks, [all of that](late-binding/TraceCost.java) takes 0.6 to 0.8 ms of CPU time on a busy machine, and 11 KB. That is 0.02% of the 4.3 core-seconds of a mean funnel at 49c90383, and 0.2% of its shortest report.
No run compared throughput with and without it; the difference is far below their noise.

| Option | Verdict |
|---|---|
| Log files with wall-clock times, as in the study | Needs a patched build, agreeing clocks and access to every machine |
| Sample one query in 24 | The slowest 1% were then 7 queries. The cost does not require it. |
| Combiners send only percentiles | Percentiles of groups do not give those of the cluster |
| A system table | Not built. The traces have no user, so it would need rules of its own for [hidden rows](../bugs/bug-N392-scan-counts-reveal-hidden-values.md). `EXPLAIN ANALYZE` omits the line with the other counters. |

## Three models

| Model | Real | Simulated | A run takes |
|---|---|---|---|
| [RingSimulation](late-binding/RingSimulation.java) | Nothing | 210 nodes, queues and late reports | Seconds |
| `bench fan-out slow-nodes --weak-nodes 3` | Layout, routing, hedges, RPC | Scans sleep. A load takes 1 s of a node, or 3 s in the background. | 45 nodes: one core, a minute a fault |
| `bench peak --node-cpu` | Everything | The machines' speeds, by CPU quotas | 12 nodes: 28 cores, 3 minutes |

- **Small quotas do not work.** Twelve nodes of 0.4 cores finished their first scans after 165 s and were still compiling after 300 s: eight of them then did 29 scans/s, where twelve had done 7.5. A node needs about 120 core-seconds.
  That run did show the tail: half of the nodes done after 0.6 s of 8.9, and one node last in 75% of the scans.
- **A simulated LRU cache collapses** under cyclic scans one shard above its capacity, which the real one does not. It now evicts at random among the shards in use. It still has no shared passes, so it overstates what too many shards cost.
- Pausing processes with signals was not used for the quotas: a process uses all cores between pauses.

## Which alternatives to keep

RingSimulation, mean of three seeds: the share of the capacity that 300 closed-loop clients use. A node owns ten shards, and has memory for seven more (as at full size); or for three.

| Alternatives of a shard | Unequal speeds | Three weak neighbors | 2% slowed 10 times | A zone down |
|---|---|---|---|---|
| No standby in memory | 68% | 57% | 11% | 76% |
| Ring neighbors, loaded in advance (49c90383, without its shedding) | 97%; 88% | 81%; 69% | 36%; 15% | 89%; 83% |
| Scattered, loaded in advance | 98%; 92% | 95%; 78% | 36%; 15% | 92%; 82% |
| Ring neighbors, exchanged by need | 97%; 92% | 90%; 77% | 94%; 27% | 94%; 85% |
| Scattered, exchanged by need | 98%; 94% | 95%; 93% | 98%; 93% | 95%; 90% |
| **Ring neighbors and one scattered node, by need** | 98%; 93% | 95%; 92% | 97%; 93% | 94%; 90% |

The second row's 81% with three weak neighbors is what the full-size run had; the speeds and the memory were taken from it, and nothing was fitted. Load leaves an arc only through its two ends, so neither thresholds nor faster moves would have helped much.

| | Scattered replicas and standbys | One scattered candidate beside the ring (chosen) |
|---|---|---|
| Disk locality | A file spans several shards, so it needs cutting at their bounds, and all stored replicas move | Failover, standbys and uncached scans stay local. Only a needed shard is loaded remotely. |
| Sets of three nodes that lose data, of 4,060 in a group | Up to one a shard: 300 | 30, unchanged |
| New files | [A page for each scattered shard](fresh-file-reads.md), always | Only while a shard is needed, and for a minute after |
| Peers | The group | The group |

Scattered replicas were therefore built only in the simulation, where they are within one point of the chosen design.

## What changed

| Defect at 49c90383, found by reading | Change |
|---|---|
| An owner counted as ready, whatever its cache held | Replies and pings name all ready shards. A node that was down or unreachable has none until it says so. |
| A node that handed a shard over stopped offering it at once, although it was in memory. After a zone's return, the cold nodes so had no alternative. | It keeps the shard while scans come and it fits |
| A returning node got all its shards in one step, before it had built an index or compiled a kernel | It offers one a second, while its backlog is not the longer one |
| Shedding sent scans to cold nodes after 8 to 56 s, and not at all while any node was loading, which is the state after every disturbance | The candidates load in the background, once the excess backlog has added up to the cost of a load, and only into memory that they have |
| Scans of a slow node went to cold nodes at once | The same rule |
| One missed load report of any node canceled the planner's measurement, which lasts 80 s under load | Only that node is left out. Not measured: the models miss no report. |

**Wrong guess: keep the cold route for slow nodes**, because a foreground load is faster than a background one. In the lightweight model the loads made their targets look four times slower, whose shards then went to further cold nodes.
One slow node caused loads on a dozen others for half a minute, and p99 was 26 s. Without that route it was 10 s (single runs, with other small changes between them).

**Wrong guess: a standby that gets any scan is in use.** Routing evens out every fluctuation, so all standbys got some, and none could make room. Under a quarter of the scans of the node's busiest shard now counts as unused.

## Lightweight nodes

`bench fan-out slow-nodes --count 45 --clients 120 --mean-latency 2500ms --weak-nodes 3 --cached-shards 12 --duration 30s --faults NONE,NONE,SLOW,ZONE_DOWN,ZONE_RETURN`. A node owns 5.7 shards, and the capacity is about 43 scans/s.
Three rounds, in which the five variants ran at the same time on six cores of a busy machine. Each cell has scans/s, then p99 in seconds. The first phase is left out. Every answer was right.

| Variant | No fault | One node slowed 10 times | Zone down | Zone returns |
|---|---|---|---|---|
| The routing of 49c90383 (`0bec29a5`) | 38, 14, 35; 5.3, 19.8, 4.8 | 15, 23, 16; 33, 13, 33 | 4, 8, 9; 73, 73, 37 | 5, 1, 2; 27, 155, 73 |
| Ready shards and loads by need, three candidates | 38, 34, 36; 4.7, 4.6, 4.7 | 33, 31, 32; 10, 12, 11 | 19, 17, 18; 9, 12, 11 | 28, 30, 29; 6.5, 5.6, 5.4 |
| With the fourth candidate (`5e0a4f98`) | 39, 39, 38; 3.8, 5.1, 4.8 | 32, 31, 33; 10, 12, 10 | 19, 20, 8; 19, 14, 38 | 32, 29, 29; 6.2, 6.5, 5.4 |
| That, with `query.warm_standbys=false` | 42, 36, 37; 5.1, 4.8, 4.5 | 28, 30, 31; 14, 12, 10 | 6, 17, 11; 63, 21, 23 | 30, 29, 32; 6.3, 7.9, 5.1 |
| That, with standbys and three times as frequent checks for late tasks (not kept) | 38, 34, 42; 4.9, 7.6, 4.7 | 34, 39, 31; 8, 5, 10 | 11, 22, 17; 24, 9, 17 | 33, 31, 30; 5.3, 6.7, 6.0 |
| **No fourth candidate in an outage** (kept; run later, without the slow phase) | 45, 41, 41; 3.8, 5.3, 4.4 (first phase) | | 19, 17, 18; 10, 10, 10 | 29, 28, 29; 5.5, 6.6, 5.2 |

- The fourth candidate raises the busy time from 87% to 96%, and throughput by 8%. **In an outage it did harm**, which RingSimulation had not shown, because a failover costs it no memory. It doubled the loads, so the planner withdrew it, until [real nodes](moving-tail.md) showed that an outage cuts the ring into pairs.
- Standbys in advance gain nothing in the steady state, but shorten an outage's first seconds. They stay on. This model's loads cost what they did before stored segments.
- More frequent checks may shorten the slow node's p99; three runs do not settle it, and their CPU cost is unknown.

## Real nodes with CPU quotas

`bench peak --scale 0.008 --key-count 400000 --node-cpu 2.3 --weak-nodes 3 --set cache.disk_size=0 --set cache.memory_size=480MiB --connections 400 --lookups 40 --warmup 55s --duration 25s --events zone-down --event-duration 30s`
on a 32-core virtual machine: 12 nodes, 160 million rows, 300 clients. The versions alternated, each with its own `--dir`, so later runs start from a balanced layout. The host withheld about a quarter of the CPU time, and throughput was still rising in the measured time.
All 18 sampled answers of each finished run were right. Times are ms, of the typical funnel.

| | Full size, 49c90383 | Its routing in the model (`0bec29a5`) | `5e0a4f98` |
|---|---|---|---|
| Scans/s | 86 | 109, 137, 192 | 171, 176 |
| Time taken | 3,114 | 2,751, 2,038, 1,595 | 1,659, 1,634 |
| Half of the nodes are done | 455 | 98, 169, 170 | 903, 762 |
| 90% are done | 1,158 | 1,904, 1,518, 1,256 | 1,476, 1,419 |
| The last is done | 2,906 | 2,742, 2,027, 1,588 | 1,651, 1,625 |
| The long tail, over the time taken | 56% | 30%, 25%, 21% | 11%, 13% |
| Up to the 90%: waiting for a core; for the task; computing | 87%; 9%; 3% | 76%; 11%; 2% | 78%; 13%; 1% |
| Scans in which one of three nodes was last | 37% | 99%, 95%, 98% (the weak ones) | 65%, 57% |
| Scan p99 (s) | 9.3 | 8.2, 8.5, 5.9 | 5.8, 3.8 |
| Lookup p99 (ms) | 152 | 290, 320, 260 | 350, 330 |
| Outage and 30 s after the restart: scans/s; p99 (s) | | 105, 128, 113; 4.9, 6.7, 6.8 | 109, 189; 6.0, 2.6 |
| First scans from empty caches (s) | 54 | 22, 12, 11 | 27, 7 |

The model has the full-size shape: the median node is idle, and a few weak neighbors hold every scan. With 12 nodes, 90% is the second to last, which understates the long tail.
The new routing spreads the queues, but **its gain in throughput is not established**: the ranges overlap. Lookups are somewhat slower, probably because no node is idle.

**The third run of `5e0a4f98` was stopped after 230 s without a report**; the others took 169 to 178 s. It had used the CPU time of a whole run, and its logs were lost. The cause is unknown; a run that waits out its 60 s of grace would take just that long. Three consecutive runs of the final routing on one `--dir` with six nodes, an outage and a sale did not repeat it, and their 54 sampled answers were right. Nor did seven later runs with twelve or four nodes.
A returned zone needs over 30 s to start and load, so these runs do not cover its takeover. The slow node and the sale were not compared on real nodes.

## What stands in the way

- **Tasks are still bound when they are sent**, and slow, stalled and degraded remain. [One rule that also divides queued tasks](expected-finish-time.md) was built, and lost on real nodes.
- **A sudden slowdown costs one detection and one load**, and the scans that are queued meanwhile. Cheaper loads shorten this directly.
- **A cold start fills the memory with other nodes' shards.** On [30 real nodes](peak-after-the-redesign.md) without standbys, the required blocks of most nodes grew from about 1 GB to over 2 within 90 s, which left the indexes too little.
  By reading, the erratic backlogs of compiling nodes count as need, and routing then keeps those shards in use. No shards were counted. Loading by need only for unhealthy owners in the first minutes was not tried.
- **Groups do not share load**, so the weakest sets the rate of a closed loop. [GroupLoss](late-binding/GroupLoss.java) draws 200 clusters of 210 nodes with the model's steal. The median one loses 3.3% with groups of 30,
  and 3.9 or 5.4% if the machines also differ by 10 or 20%; the worst tenth loses 4.5, 5.9 and 8.2%. Groups of 42 would save a point. Sharing needs shards far from their files, and was not built.
- **Lookups meet pauses of three machines.** In `bench query-node` with 300 clients, a young collection takes 25 to 45 ms about every 2 s. Three quarters of what it copies has survived before.
  With `-XX:MaxTenuringThreshold=3` the mean pause was 24 and 41 ms against 29 and 45 (two runs side by side on a busy machine), for about 100 MB more garbage in the old generation in two minutes. Not kept.
  A direct call to the worker would save one machine, but at 200 lookups/s each pair of 216 nodes talks every four minutes, over a path that has expired.
- **The sale** was not measured again.

## Does a scan thread wait for a load?

No. JDK Flight Recorder logged every wait of over 3 ms on the scan threads of `bench query-node --scale 0.5`, for 80 s from an empty cache. All waits for loads and files had given up their core, and monitors took 0.6 s of 160 core-seconds.
That was before local stored segments were loaded on the scan's thread. One limit remains: once 16 drivers a core of one user and level wait, that user's next scans do not start, cached or not.

## Compiling sooner

`bench query-node --scale 0.5` on two cores of a busy machine, two variants at a time, without the server's warm-up. Scans/s in each 10 s from the start; the last column is the compilers' elapsed time in 90 s.

| Variant | 20 s | 30 s | 40 s | 50 s | 60 s | 70 s | 80 s | 90 s | Compilers (s) |
|---|---|---|---|---|---|---|---|---|---|
| Defaults | 4, 5 | 26, 14 | 56, 47 | 95, 82 | 91, 100 | 138, 145 | 168, 175 | 165, 188 | 117, 124 |
| Ahead-of-time cache with method profiles, trained on this very load | 5, 3 | 22, 20 | 59, 53 | 84, 76 | 104, 105 | 138, 140 | 149, 150 | 188, 154 | 116, 117 |
| C2 after 4 times the calls | 5 | 25 | 76 | 121 | 115 | 152 | 179 | 231 | 98 |
| C2 after about 10 times the calls and 5 times the loop iterations | 6, 10 | 37, 59 | 64, 110 | 96, 128 | 132, 142 | 129, 144 | 136, 168 | 159, 147 | 64, 57 |
| `Tier4LoadFeedback=1`, `Tier3DelayOn=100` | 2 | 9 | 40 | 64 | 96 | 139 | 174 | 200 | 134 |

**The cache gains nothing**, even with the best possible training: it holds no compiled code, and C2 is the limit. With the incubating Vector API the JVM also reports that it cannot archive the module graph.
The highest thresholds are about 10 s ahead at first and behind after 80 s. The fourfold ones may gain, but have one run. No flag was changed.

## Why a cold node receives so much

At full size a node received 14 MB/s while it loaded 16. The first guess, that slow local reads are hedged to other nodes, was wrong as far as one machine can show: three cold one-core nodes with all replicas read 998 MB locally and none remotely.
The second, that each stripe of a hot bucket reads all its files, is true but small. [Full-size files](late-binding/HotBucketReads.java) of the six hot buckets give their stripes 7.8 to 9.3 bytes a row, against 6.3 in ordinary files.

| Source | MB/s | How it was counted |
|---|---|---|
| Hot buckets, whose files are placed at random | 5.7 | Nodes read 1.2 times what they load (two local runs). Hot buckets are 12% of the rows at 1.35 times the bytes, and 86% pass a relay, which receives them too. |
| Replicas and slices of new files | 2.5 | 2 million records/s, two levels, three replicas |
| Not explained | 6 | |

So "loaded" is not the measure of "read", and hot buckets are the largest known part. Placing their files by time stripe would remove it. `report.json` has `loglake_blob_transfer_bytes_total` by hop and locality, so a run with `--warmup 1s` will show the rest.
