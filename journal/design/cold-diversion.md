# Scans on cold candidates

**Problem.** `bench peak` on 216 two-core query nodes at `488af2b5` had a scan p50 of 3.5 s, and 10 s windows with a p99 of 8 to 20 s.
In those, the median node had no queue, and a few ring neighbors held 300 to 580 tasks.

## Evidence

All nodes' metrics, every 8 s for 13 minutes. A step of about 0.33 MB in `cache_key_ordinals_bytes` is taken as a shard's first scan or index build on a node.
A foreground miss is over 0.4 s of `cache_miss_seconds_total` in one sample.

| In the last 8 s | Samples | Mean tasks | Over 250 tasks |
|---|---|---|---|
| None of the following | 20,698 | 42 | 1.3% |
| Only background loads over 60 MB, as after a merge | 300 | 84 | 8% |
| New shard, no foreground miss | 265 | 72 | 6% |
| Foreground miss | 196 | 120 | 17% |
| New shard and foreground miss | 141 | 169 | 29% |

- In 24 windows, the median process used under 1.05 cores instead of 1.4. In 17 of them, the node with the longest queue had a new shard or a foreground miss within 16 s; in the other 76 windows, 27 did.
- Neighbors opened up to 13 shards in the first 8 s, often without an earlier queue. Overload moves about 3 of a node's 19 shards in that time, and only after 8 s. That leaves the rule for faulty nodes, which moves all at once.
- The bursts are local, at unrelated times and all around the ring, so layout rounds and the ring's seam do not explain them.
- The receiving nodes evicted blocks, and within 16 s their own neighbors often opened shards.
- Caches were about 80 to 100% full, so probably few standbys were warm.

**Not known:** which verdict started the bursts. The guess is a degraded link: a few replies that were 100 ms late over 4 s sufficed, on one sender, and that verdict skipped the checks
for a loading source and a full target. The alternative is `StarvationDetector` under CPU steal.

## Options

| Option | Assessment |
|---|---|
| Cold scans for a degraded node only if a call failed or no reply came for 4 s | Kept. A node with delayed replies sheds shards like an overloaded one. Cost: a lossy node keeps its shards without a warm standby for 8 to 56 s and their load time, not 4 s. |
| Prefetch a shed shard before its scans move (`query.prefetch_shard`) | Kept. A node loads one requested shard at a time. Cost: relief comes later by the load time, and not while the candidate's cache is not warm. |
| A longer delay before a node counts as slow | Would prolong a real fault. Not built. |
| More warm standbys | No memory for them at this size. |

## State

**The gain is not measured.** The upper bound is the p99 of the windows without a burst, 4 to 6 s. Three runs each of `bench fan-out slow-nodes --count 27 --clients 75 --duration 20s --speed-spread 3 --cached-shards 6 --faults NONE,SLOW,LOSSY`,
old and new, gave no result within 125 s on an overloaded machine. That harness has no CPU cost for loads, so it can only show a regression. The cluster and fault tests were not run, and no test covers the worker's RPC handler.

Changed test: `RoutingTest.movesTheShardsOfAnOverloadedNodeToAColdStandbyOneByOne` now requires that no scan moves before its shard is warm. Its 100 shards get 120 s instead of 60, because a sender requests one shard per second from a node.

Remaining steps:

1. Run the harness on a quiet machine, the fault tests, and `bench peak` at full size. The new log line "A query node is slow or unreachable" names the verdict behind any remaining burst.
2. Six neighbors had a mean of 93 to 148 tasks throughout. A hot key is a guess: `LoadCollector` assumes equal rows per shard.
3. The cold start is unexplained. The one node examined was up to half idle while maintenance took 0.2 cores. `warmIndexes` also runs for an owned shard without a query for 10 s, which is likely while all clients wait for one slow node.

For the changelog:

- A query node whose replies are only delayed no longer loses all its shards to nodes that have not cached them.
- The shards of an overloaded query node are prefetched on another node before their scans move.

## Review: not merged

Neither change above is in the product. They are `ea19d4ff` and `f02bf449`.

`bench fan-out slow-nodes --count 15 --clients 40 --duration 24s --speed-spread 3 --cached-shards 6 --faults NONE,LOSSY,SLOW`, with and without both commits.
Three pairs ran concurrently, 15 s apart, on a busy machine (load average about 90 on 32 cores at the start). No query failed.

| Fault | Old: scans/s | New: scans/s | Old: p99 (s) | New: p99 (s) |
|---|---|---|---|---|
| None | 17.0, 17.9, 16.4 | 16.5, 16.8, 17.8 | 3.6, 3.5, 3.5 | 3.5, 3.4, 3.4 |
| One lossy node | 13.8, 14.0, 14.5 | 15.5, 16.5, 15.5 | 4.5, 4.3, 5.7 | 4.6, 3.6, 3.8 |
| One slow node | 8.1, 6.3, 7.7 | 7.2, 6.8, 9.0 | 12.6, 16.5, 12.7 | 23.6, 13.2, 21.4 |

Throughput with a lossy node is 7 to 18% higher, but the p99 with a slow node is 1.7 to 1.9 times the old one in two of three pairs. The commits were not measured separately.
The cause is not established. A guess is that the old rules for overloaded or degraded nodes relieved the node before it counted as slow.

The rewritten `RoutingTest` case is stricter about order, but weaker about time: 18 to 23 shards have moved after 32 s, instead of 35 to 65, and all must have moved after 120 s, instead of 60.
Its mock reports a requested shard as warm in the next reply. So it does not cover a candidate that never loads the shard: the router asks only the first eligible candidate, and the source gets no relief.

Next: measure `ea19d4ff` alone, which changes no existing test.
