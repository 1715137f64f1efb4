# Deadlines and fairness

**Problem.** 300 closed-loop clients need p50 2 s and p99 4 s, and 30 more, whose rows cost 3 to 100 times as much, may raise that p99 by half.

## Slack for large ranges: off by default

No order changes the mean, so what small scans gain, large ones lose. `SlackPolicy` gives the largest 40% the least slack that should meet the median.
`bench fan-out slow-nodes --count 27 --speed-spread 2 --faults NONE`, with an earlier form of the policy that gave more slack:

| Clients | Arrival order: p50 / p99 (s) | With slack |
|---|---|---|
| 75, target 2 s | 2.16 / 3.04 | 1.98 / 3.61 |
| 300, four times slower, target 7.6 s | 8.37 / 9.72; 8.04 / 10.13 | 8.24 / 12.85; 8.09 / 13.98 |

The median is the 83rd percentile of the small scans, so it gains far less than their mean. At 150 scans/s arrival order has a median of 2 s anyway.

## Expensive scans

`SchedulingPolicyTest` runs the real policy on one simulated core at 150 scans/s. Cells: growth of the others' p99; p50 / p99 of the 30 clients in seconds.
The constants were tuned on this simulation, with one seed.

| Policy | Rows cost 3 to 10x | 3 to 30x | 3 to 100x |
|---|---|---|---|
| Half of a node after 500 ms, about the earlier policy | 1.70x; 3.1 / 4 | 2.52x; 4.3 / 6 | 4.10x; 7.1 / 28 |
| 22% after four times the mean cost per row | 1.64x; 3.2 / 5 | 1.44x; 2.9 / 46 | 1.34x; 2.9 / 84 |
| 16% after three times, more for old tasks | 1.35x; 2.7 / 32 | 1.33x; 2.8 / 40 | 1.42x; 3.5 / 59 |
| The same only for costly sessions, against the 88th percentile (`25a2387`) | 1.39x; 2.7 / 27 | 1.30x; 2.8 / 37 | 1.44x; 4.4 / 55 |
| Three levels, 20% for the limited ones | 1.26x; 5.3 / 20 | 1.26x; 0.1 / 57 | 1.26x; 0.2 / 101 |
| **Chosen: three levels, 31%** | 1.45x; 0.04 / 18 | 1.45x; 0.08 / 27 | 1.47x; 0.13 / 54 |

The simulation measures a steady state with warm caches. It hid most of the following.

**Wrong guess: compare with the mean.** On real machines a funnel row costs six campaign rows. Funnels were throttled, which lowered the mean, which throttled more: their p99 was 20 to 40 s
without any costly client. At most 12% of the tasks can exceed a quantile, whatever is delayed.

## Thirty varied clients on 26 machines

At `25a2387` almost no scan finished for 40 s after the varied clients began. A session needed five costly scans to get a small budget, and until then each task could use at least a second.
Each row is one run at scale 1/8, cumulative, and the kernels and the cache also changed between them. Normal p99 was 3.2 to 5.5 s. The first two rows ran the `tuning` and `combined` shapes, the others only `tuning`.

| Change | Worst 10 s p99 of funnels in the first minute (s) | What remained |
|---|---|---|
| None | 52 | Ordinary scans failed with `53000`: large queries and many parked ones had filled the query memory. |
| A small budget until a session has shown four ordinary scans | 17 | A task's first slice loads a segment, which cannot be preempted. Thirty of those took about 10 s. |
| New sessions start in a limited level; a memory reserve for ordinary sessions | 25 | A node that was loading a shard exempted new sessions, and stalled everything twice. |
| No such exemption; costly scans are not diverted | 7 to 8, but 40 for the sessions that were taken for costly | One funnel that built indexes made its session costly, and its next ones waited for minutes behind the varied scans. |
| A session needs 6 costly scans of 16; its outliers stay in the short level | 5, but 27 for 19 sessions that the cold start had marked | An ordinary session now needs 9 of 16, and any recovers after 13 ordinary scans. Varied scans with under a core-second in all waited up to 226 s in the long level, so the short level's budget now grows with that wait. |
| Those changes (`93c891e`) | 30 | Ordinary funnels over their budget queued behind older varied scans in the short level. |
| They go first in that level (`2df01ca`) | 7 | |

**Share by CPU time earned and core time spent.** New shapes kept the compiler at a quarter of the node for a minute. A fixed share would add to that. Limited tasks instead pay for the time that they hold a core,
out of a share of the CPU time that all scans got. On these machines that is 14 to 19% of the scan threads' time, and less while the compiler is busy.

**Wrong guess: short time slices among long tasks are fair.** Tasks with the same pattern all reached the first segment without an index, and each built it. Long tasks now alternate only when their CPU time doubles, and [an index is built once](capped-caches.md).

**What scheduling cannot give.** A limit of 1.5x leaves the varied clients about 0.2 core of a node. Their first use of URLs, map keys, items and order ids needed an estimated 50 to 100 core-seconds a node; one `LIKE` with its index build cost 280 ns a row.
For the first minutes their p99 is therefore that work over that share, whatever the order. [benchmarks.md](../../docs/internals/benchmarks.md) has the present figures.

## Lookups by other ids

They touch every shard, and their plans look like those of a campaign. A first time slice for every task would hold a thread and partial results for each.
Coordinators instead learn for which columns equality reads few rows (`SelectiveFilters`).
