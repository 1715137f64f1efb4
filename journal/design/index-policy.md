# One policy for optional indexes

**Problem.** Five kinds of index each had a rule for their third use, and a query built them. They competed with columns by the cost of a rebuild, so an index that was costly and saved little outranked the columns of a warm shard.
The new indexes of funnels and reports would take 24 bytes a row on a node that has 44 in all.

## Decisions

[The manual](../../docs/internals/cache.md#optional-indexes) has the rules.

| Question | Chosen | Rejected |
|---|---|---|
| When to build | When the segment's scans have lost the cost of a build, which at worst doubles the cost of the best choice | Demand by table: old segments are read by a tenth of the scans. It remains for cheap indexes of small segments, which are replaced before they have a history. |
| Savings and build costs | Declared by each type, and scaled by each scan | Measured: the first builds run before their code is compiled, and an inflated estimate prevents the builds that would correct it. A saving cannot be measured once the index exists. |
| Protecting columns | A budget that is planned every 5 s, beside eviction | A lower rank in eviction: indexes in use would go before the blocks of one-off scans |
| Standbys | Their indexes start without requests, so they have the least value | A rank by ownership: a standby that serves scans gains as much from an index as an owner |
| Demand for a missing index | A bounded map by hash | Entries of the block cache: each one-off predicate would add one for each segment, under its lock |

The covering index is still built by the third query of its shape. Its kernel needs it in every segment, so a build in the background would leave the whole scan to a kernel that is five times slower.

## Wrong guesses

- **All builds fit the background.** With a sixteenth of a 928 MiB heap, the token index of `no-sessions` was never built, and `campaign_url_like` took 774 core-ms instead of 104. A scan now builds what the background abandons, in its query's memory: 47 core-ms, in one run each.
- **One estimate for a type is enough.** A range index saves 0.01 to 0.3 ns a row by shape, so each scan now reports its own saving.
- **A new index can be compared by its score.** It has had seconds to collect requests, and others minutes. Its score is now extrapolated.

## A full budget

`bench query-node`, one run each on a busy machine; the third had twice the load average of the others. Columns and required indexes take 1,060 MiB. The smaller tier leaves the budget that about nine warm standby shards would.

| Memory tier (MiB) | Optional indexes | Of which for reports | Funnel (ms) | Report (ms) | Scan threads (ms a scan) | Background (ms a scan) |
|---|---|---|---|---|---|---|
| 4,010 | 2,550 | 560 | 10.5 | 2.4 | 5.7 | 0.08 |
| 2,684 | 1,400 | 120 | 11.5 | 3.1 | 6.7 | 0.29 |
| 2,684, with the final estimates | 1,410 | 150 | 12.6 | 3.5 | 7.3 | 0.19 |

So 100 MiB save about 1% of a scan, and warm standbys now cost throughput. Nothing weighs that against their gain in balance and failover: a shard counts as its required blocks plus half as much for indexes, which keeps the earlier number of standbys.

**On 30 real nodes the budget is the limit, and the indexes gain little.** At b3cfbb85 the cluster finished 147 scans a second, and 04129b54 finished 146 on the same hosts. The range index had 2.5% of the samples, and the covering index without it 8.3%.
With `query.warm_standbys=false` nothing improved. A node's required blocks took 0.7 to 1.1 GiB once its own shards were warm, and about 2 GiB a minute later, which left a budget of 0.7 to 1.5 GiB.
By those sizes, nodes had loaded as many shards again because other nodes were behind. Each shard is then indexed twice, at half the rate of requests. Background threads stayed at 15 to 30% of a core, half of it for chain indexes.
With the final rule below, which takes the small indexes out of the budget, it was 0.1 to 0.55 GiB.

Not measured: counting a shard as 2.2 times its required blocks instead of 1.5, in `ShardCache.measureSizeBytes`. A node would then load about four further shards at most, and keep over 1 GiB more for indexes, at a cost in balance.

## A tier as large as the columns

The first version budgeted all optional indexes, with a minimum of 10% of the tier. With `cache.memory_size=1300MiB`, one run of 25 s each at a load average of 13 to 65:

| Rule | All threads, ms a scan |
|---|---|
| 04129b54, without a budget | 11.6 |
| At least 10%: row bitmaps and run indexes no longer fit | 22.5 |
| 10% more than the indexes that save 1 ns a byte; large ones took that slack from columns | 14.7 |
| **Those indexes are cached like columns; the others get only what is left** | 12.6 |

So row bitmaps, run, span, value and token indexes and time ranks can displace a column, as before: they save more than its disk read costs. That also holds on a standby, once scans read them there.
The policy was not measured by itself with smaller caches or on the history benchmark. That benchmark ran worse on a build that had its first version among other changes; the cause was not isolated.

## Builds yield to scans

**Problem.** On 108 and 216 real nodes the budgeted indexes [gained nothing](peak-after-the-redesign.md): 122 scans/s with them, and 130 to 145 without. Their builds took 7 to 12% of a core on average,
and 20 to 40% on the nodes that held the queue of all clients. Builds ran in the order of arrival, at the priority of scans, and held the permit that merges need.

| Change | Why |
|---|---|
| A build that takes over three scans to amortize runs in steps of 2 ms: freely while no scan waits, else in 5% of the cores | A burst on one node delays every scan of the cluster |
| 1.5% while the node loads shards, compiles, or has 1.5 times the median backlog | Not 0: a node that is always slow needs its indexes most |
| The shortest payback goes first, and a build that no scan has requested for 10 s waits for its next request | With pacing the queue is minutes long, and a chain index is often replaced while it waits |
| While scans queue, the payback must be under two minutes | Requests added up without decay, so a rarely scanned shard got every index in the end |
| Standbys get no costly index in advance | They had no requests, so the next plan dropped them |
| The budget shrinks at once, and grows with a half-life of a minute | Each shard that came and went had caused the same builds again |

Cheap indexes are not paced, because they repay their build within the scans that are already queued.

**These changes were not measured one by one, nor together against the old policy.** Their effect is on the long tail, which one node does not have. In `bench query-node`, the maintenance threads took 11 to 15% of a core
before and after, because builds use their 5% of two cores for minutes instead of finishing in bursts. On a machine with a load average of 90, half of the budget was still empty after 160 s.

## The node benchmark

It overstated the indexes because it had 4 GB for ten shards, no level-1 merges, and reported only the tasks' CPU time of its last 40 s. It now has the memory of a `blob,query` node less ten standby shards,
merges one shard to level 2 every two minutes, and prints the CPU time of the whole process for each 20 s. One run at a load average of 30, with the chain index of 94b778d7:

| Until second | 20 | 40 | 60 | 80 | 100 | 120 | 140 | 160 |
|---|---|---|---|---|---|---|---|---|
| Process, ms a scan | 929 | 50 | 22 | 13.4 | 11.8 | 10.9 | 10.5 | 9.5 |
| Of which scan threads | 185 | 20 | 11.1 | 9.4 | 8.6 | 8.2 | 7.9 | 7.2 |
| Budget (MiB) | 1,513 | 895 | 778 | 828 | 810 | 605 | 827 | 860 |

Real nodes had 9 ms of scan threads and a budget of 0.5 to 0.9 GB at that time. The benchmark still gives 190 to 210 scans/s for two cores where the cluster had 122: it has no kernel and tunnel time (20% of a core), no steal (9%),
no idle time behind other nodes (10 to 30%), and scans no standby shard. So it predicts the CPU time of a scan, and not the rate. Its coordinator also loaded shards for hedges during the cold start of that run, which it no longer can.

## What a byte buys

Paired runs of one class each at a load average of 90 to 120, one run each, so the times are higher than on a real node. The gain is for a scan of the reference mix.

| Index | MiB for ten shards | Gain (ms) | For 100 MiB |
|---|---|---|---|
| Range index of top lists | 26 | 0.22 | 0.85 |
| Range index of campaigns by event type; by page | 22; 36 | 0.07; 0.07 | 0.3; 0.2 |
| Range index of a channel by event type; by page | 72; 146 | 0.20; 0.14 | 0.28; 0.09 |
| [Postings](lanes-chains-and-postings.md#postings-of-two-bytes) | 180 | 0.38 | 0.21 |
| Time order of top lists | 105 | 0.17 | 0.16 |

The range indexes had been built for only about half of the large segments, the newest. Those by region and by minute saved 0 to 15% of their reports, and the policy built few of them.
Each of these repays its build, so none was deleted. The time order's estimate was twice its gain, and was lowered. Segments under 100,000 rows no longer get a range index: its builds there were 3.6% of the reports' CPU time, on scan threads.

Not built: range indexes that share their entries with the covering index. By their layout that would save about 45% of their bytes, which is worth about 1.5% of a scan.
