# Routing around slow nodes

**Problem.** Every scan waits for its slowest node. A queued task never moved, and a node that heartbeated counted as healthy.

**Harness.** `bench fan-out slow-nodes` runs the real query and blob services over sockets. Scans sleep, a cold shard takes 1 s, and every answer is checked.
It has no index builds or evictions, so it understates the cost of moving work. Packet loss is a delay per call, without head-of-line blocking, which understates it too.
No client uses a faulty node.

| Option | Assessment |
|---|---|
| Queue on two nodes, cancel at the start | Doubles the fixed cost of every task. Not built. |
| Steal from a peer's queue | One more task and reply per steal, also in the steady state. Not built. |
| Divert by backlog when sending | Free, but cannot save tasks that are already queued. Kept. |
| Hedge late tasks at their old deadline | Starts at once on the standby, and cancels the queued task. Kept for faults. |

## Each change alone

`--count 27 --clients 75 --duration 20s --speed-spread 2 --faults NONE,SLOW,LOSSY`, in arrival order. Three rounds over all variants, four processes at a time on a busy machine.
The command was compiled against `48cf409`; the other variants used temporary switches.

| Variant | Scans/s | p99 (s) | One node 10x slower: p99 | One lossy: p99 | Its lookup p99 (ms) |
|---|---|---|---|---|---|
| `48cf409` | 36.6, 37.7, 35.2 | 3.62, 3.33, 3.51 | 9.71, 13.78, 11.65 | 3.71, 3.81, 3.55 | 479, 391, 532 |
| `dc90c9c` | 34.0, 31.5, 32.9 | 2.89, 3.68, 2.81 | 3.90, 4.48, 4.25 | 3.89, 3.19, 3.40 | 40, 42, 93 |
| without diversion by backlog | 29.8, 27.0, 25.2 | 3.27, 3.81, 3.84 | 6.11, 6.36, 7.35 | 5.00, 5.04, 4.64 | 42, 93, 77 |
| without hedges | 35.4, 35.2, 34.7 | 2.83, 3.23, 2.87 | 14.19, 15.35, 20.74 | 3.40, 4.43, 4.59 | 39, 87, 82 |
| without detection | 30.2, 33.9, 38.2 | 3.18, 3.25, 2.51 | 7.40, 3.80, 3.95 | 3.49, 3.16, 2.94 | 47, 78, 56 |
| without cold candidates for neighbors | 34.1, 30.2, 37.7 | 3.08, 3.38, 3.10 | 4.19, 3.86, 4.38 | 3.87, 3.36, 3.80 | 41, 83, 51 |
| `34194ed`, run later | 31.8, 34.6, 36.8 | 3.08, 2.97, 2.73 | 3.99, 4.76, 5.25 | 3.10, 3.06, 2.98 | 109, 39, 39 |

Hedges and diversion each matter for a slow node. Detection helps lookups, but costs scans about a tenth of their throughput under this mild model of loss.
Without a fault, p99 is lower than at `48cf409`, and so is throughput, by 6 to 10%. `34194ed` hedges less, and misses the target of 1.5 times for a slow node in two of three runs.
With a zone down, the two others were 98 to 99% busy.
With `--cached-shards 8` (two runs), the slow node gave 8.8 and 7.6 s at `dc90c9c`, against 22.4 and 15.0 s.

## Wrong guesses

- **Busy time measures speed.** Once routing made all nodes equally busy, the layout stopped moving shards. Load reports now carry the scanned rows.
- **Only outliers need cold replicas.** On 26 real machines, two nodes with a third of the usual capacity held the whole queue for minutes (55 scans/s): they were under the factor of 4,
  and their standbys were cold. Overloaded nodes now shed shards one by one. In the harness (`--speed-spread 3 --cached-shards 8`, single runs) that showed no clear gain.
- **Hedges are free.** Steady imbalance caused hundreds per coordinator, and each builds indexes on the standby. A healthy node now needs 1.6 times the backlog.

## One replica group per zone: rejected

The prototype sent all shards of a scan to their candidate in the zone `hash(query id) mod 3`, with three warm copies and a fixed cost of 12% of a mean task. Two runs, second phase:

| Scans in one zone | Scans/s | p99 (s) |
|---|---|---|
| None | 31.4, 31.5 | 3.03, 3.00 |
| The smallest 60% | 33.9, 32.4 | 3.35, 3.81 |
| All | 22.3, 24.7 | 4.78, 4.12 |

It gives up diversion for those scans, and real nodes hold fewer than two copies.

## 1,000 nodes

Combiners are now chosen by index, which makes the relation symmetric, and they relay all other calls between groups.
`--clients 24 --mean-latency 3s --duration 16s --faults NONE,NONE,SLOW,LOSSY` at `34194ed` on 32 cores; the first phase is warm-up:

| Run | p99 (s): no fault | Slow | Lossy | Peers: median, max |
|---|---|---|---|---|
| 1 | 6.5 | 18.4 | 41.2 | 75, 95 |
| 2 | 7.2 | 7.7 | 5.9 | 62, 72 |

Run 1 collapsed, lookups too, while its host withheld 259 CPU-seconds. The cause was not found. One suspect: if all links look degraded, pings add load. A node now discards
such a verdict on most of its peers; that was not measured. A phase has only about 100 scans, and a combiner sees one every 4 s, so its reports are far older than at full load.

### Later runs

The same command, beside a cluster that used 3 of the 32 cores. The first two variants alternated, and so did the last two, which ran without `LOSSY`. Every answer was right.

| Variant | p99 (s): no fault | Slow | Ratio | Lossy | Most peers |
|---|---|---|---|---|---|
| `19cadeb` | 7.3, 10.6, 6.0 | 8.1, 9.6, 11.1 | 1.11, 0.90, 1.87 | 7.8, 7.2, 7.5 | 103, 75, 73 |
| `9033290` | 6.6, 11.1, 7.1 | 25.6, 11.0, 9.7 | 3.90, 0.99, 1.36 | 7.5, 6.3, 6.9 | 120, 121, 114 |
| `a3b4020` | 6.4, 5.5, 9.1 | 12.9, 9.1, 7.6 | 2.01, 1.65, 0.84 | | 86, 80, 71 |
| `a3b4020`, and the nodes share decoded layouts (not kept: only the harness would use it) | 5.7, 8.0, 7.3 | 7.4, 10.0, 9.0 | 1.30, 1.24, 1.23 | | 87, 72, 72 |

The host withheld 268 CPU-seconds in the run with 103 peers. With 100 scans a phase, p99 is nearly the maximum, and the ranges of all variants overlap.

- **Hedges of hedges** (from `9033290`). Among 20 slow nodes, one is likely the standby of another, and a hedge never moved again. Not measured alone.
- **At most three pings a round** (`9033290`) was a wrong guess: a run still collapsed, at 17 pings/s a node, and nodes had more peers. That commit also read the process's CPU time
  once per node, which visits 20,000 threads. Both were undone together.
- **Pauses of the harness.** Each of the 1,000 nodes decodes its own copy of a layout into one heap. Each run had 4 to 7 collections of 0.16 to 0.26 s, above the 100 ms that make a round trip count as delayed.
  With one shared copy, none exceeded 0.15 s. That these pauses start the collapses is a hypothesis: no run with a pause log collapsed.

## Detecting a throttled node

On 26 machines at `f86f552`, one node was stopped for 45 of every 50 ms. From 3.5 s, the p99 of 10 s windows went to 4.5, 7.4, 12.0, 5.3 and 5.2 s. By calculation, the mean row cost needs 5.4 s to reach
the factor of 4; the queue and the cold loads add the rest.

| Option | Assessment |
|---|---|
| A shorter mean | Index builds after a compaction would look like a fault and cause cold loads. Not built. |
| Hedge only the warm shards of a task | With half of them warm, the scan still waits for a node that is five times too slow. Not built. |
| CPU time of the scan threads over their busy time | The compiler and the loader lower it on a healthy node. Not built. |
| CPU time of the process over that busy time | Falls if the machine withholds CPU time or all scans block. Reports after three windows of 0.4 s. Kept. |

The harness cannot show it, because its scans sleep, and its gain was not measured. One run without a control at `9033290`: four local one-core query nodes on a busy machine, `query.warm_standbys=false`,
`bench peak load --lookups 0` at scale 0.002, and the same fault for 30 s. From 1.4 s, funnel p99 went to 2.2, 6.6, 2.3 and 1.8 s. A quarter of the clients used the throttled node.

Shedding and the cold routes around slow nodes were later replaced: see [late-binding.md](late-binding.md).
