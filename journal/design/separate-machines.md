# Locality, routing and general kernels on separate machines

**Problem.** Placement, routing, scheduling and the kernels were each developed on one machine. Their sum had to be measured on 64 cores (26 two-core `blob,query` nodes, scale 1/8).
Every row is one run of a few minutes, from empty caches.

| Machines | Commit | Scans/s | Scan p50 / p99 (s) | With varied clients |
|---|---|---|---|---|
| First set | `48cf409` | 102 | 2.9 / 7.4 | Not run |
| First set | `82e9030`, upgraded in place | | | 15 clients: no node exited, but scans stalled |
| Second set | `a161171`, `7a9b32e` and a commit between them | 43 to 61 | | 30 clients: about 3 scans/s at `a161171`; 30 to 47 at `7a9b32e`, with funnel p99 up to 96 s |
| Second set | `48cf409`, without a disk cache | 68 | 4.2 / 8.3 | Not run |
| Second set | `2f8ce31` | 84; 94 in the twelfth minute | 3.5 / 5.6 | Not run |
| Second set | `740edea` | 88 | 3.4 / 5.7 | 30 clients: 16 scans/s, p99 44 s |

## Wrong guesses

- **The new code had halved the throughput.** The first runs on the second set were compared with 102 scans/s from the first. A control run of `48cf409` showed that most of the
  difference was the machines. Run the control first.
- **One machine predicts a cluster.** Three defects appeared only here: funnels were [throttled as expensive scans](scheduling.md), [passes stayed on](cold-start.md) because warm standbys
  fill the cache, and [two slow nodes held the whole queue](slow-nodes.md). With caches capped at 25%, the two-core model gave a p99 of 7 to 10 s, and the cluster a first cycle of 140 s.
  With varied clients, the model kept 73% of its throughput, and the cluster 18%.
- **General kernels would also make the reference mix cheaper.** In the microbenchmark its funnels cost the same as at `48cf409`, and its campaigns 5 to 15% more.

## Nodes loaded two or three times their share

In a cold start a node needs 1.0 GB of pages. Nodes loaded 2.0 to 3.1 GB, and one later held the times of 2.8 times its own rows. Nodes finish their first loads 20 s apart, so the late ones looked slow or stalled,
and their shards went to cold candidates. Those then looked overloaded in turn, and while any node was unhealthy, an overloaded one shed all its shards at once. One run a row; loads also became cheaper between them.

| Change, cumulative | Throughput is normal after (s) | Pages a node after 2 to 3 minutes (GB) |
|---|---|---|
| None | 120 | 1.6 to 3.1 |
| A node that is loading sheds nothing to a cold candidate | 100 | 1.4 to 2.5 after 80 s |
| Overload moves shards only one by one, and not while any node loads; one stray scan starts no prefetch | 80 | 1.4 to 2.6 |

## The compiler

The optimizing compiler takes about 100 core-seconds of a node's first five minutes. Three groups of 8 or 9 nodes in one run:

| Flags | Compiler (core-seconds) | Verdict |
|---|---|---|
| Unchanged | 97 | |
| No inlining of dispatch classes | 85 | Kept, for a shorter list that leaves out the kernels |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 73 | Rejected: side by side in `scripts/benchmark-scan`, funnels took 1.10, 1.10 and 1.23 ns a row against 0.87, 1.04 and 1.17. |

## Where a node's two cores go

At 118 scans/s (`f86f552`), in percent of one core: scan threads 122, the compiler 5 to 15, the tunnel about 15, steal 8, RPC 7, task set-up 5, fresh rows 4, SQL sessions 3, and collection under 3.
Outside the kernels no method has over 1%, so throughput follows the funnel kernel, which is 72% of the scan threads.

## Open question: the level-2 merge

In the 30-minute run of `93c891e`, minutes 31 and 32 had a p99 of 12 and 16 s at 73 scans/s, against about 3.5 s and 130. The sampled nodes with long queues then had 40 to 60% of a core in the kernel,
about 20% steal and bursts of large loads, and one of them loaded 570 MB in 30 s. The sampled writer was busier too. A run with varied clients showed the same for three minutes. That fits the merge of a 32-minute window
and the loading of its output, but the times were not checked against the compaction log, and no profile was taken. Slower moves to cold candidates (8 to 56 s instead of 2 to 14) did not prevent it.
