# Funnels: lanes, a chain index and postings

**Problem.** Funnels were 74% of the scans' CPU at full size, and [two kernel designs](fixed-cost-at-full-size.md) had gained nothing. The aim was a third of the CPU, and 1.5 times on fresh steps.

**Result: both are missed.** On one node with all indexes, a funnel costs 1.5 times less. With an index budget like that of a node in a cluster, which fits the chain index but not postings and most lanes, it is 1.3 times.
On 30 real nodes at d3a0304e, before the [last three fixes](#with-a-full-budget), it was 417 against 480 ms, and builds and compilation took the difference: the scans a second did not rise.

The lanes described here were [later replaced](rounded-lanes.md).

## Method

`bench query-node` on a shared AMD EPYC (Zen 4) at a load average of 30 to 70 on 32 cores, where equal runs differ by up to 30%. So the variants ran *paired* in one process: the lowest bit of a range's start switched
the new paths off. Both variants share the builds of span indexes, and background builds count for neither. Runs with the default flags had the digest of 04129b54. Each table is one run.

## Each change by itself

Task CPU in ms, as the mean over the ranges. The first column of figures is at b08c3ce9 with 4 GB of cache; the chain indexes were rebuilt during its 40 s.

| Funnels | Share | Path | Reference steps: off; on | With 2.3 GB (d5ca3455) | Fresh steps (b08c3ce9) |
|---|---|---|---|---|---|
| No condition or group, ends now | 30% | Chain index; lanes for fresh steps | 21.6; 8.8 | 21.9; 7.9 | 30.8; 26.1 |
| The same, 50 s | | Lanes | 6.5; 3.1 | 7.6; 3.8 | 8.6; 4.0 |
| The same, from 5,157 s | | Chain index | 60.7; 17.4 | 57.0; 12.0 | 89.2; 86.1 |
| No condition or group, closed | 7.5% | Lanes or runs | 25.6; 23.8 | 26.7; 26.2 | 38.2; 32.3 |
| The same, 50 s | | Lanes | 16.0; 6.6 | 17.9; 14.7 | 20.0; 7.7 |
| Grouped, no condition | 12.5% | Runs; lanes if short | 25.8; 25.3 | 27.8; 27.3 | 41.1; 38.9 |
| Category | 12.5% | Postings | 14.1; 2.7 | 11.6; 14.5 | 15.9; 4.0 |
| Platform | 12.5% | Runs; lanes if short | 10.5; 10.9 | 11.4; 12.4 | 16.1; 16.4 |
| Region | 12.5% | Runs | 3.8; 4.0 | 4.6; 6.6 | 5.1; 5.6 |
| Campaign | 12.5% | Runs | 2.4; 2.9 | 2.8; 2.8 | 2.8; 3.2 |
| **All** | | | **15.3; 9.9** | **15.9; 12.2** | **22.2; 19.0** |

By these shares the chain index with its lanes saves 3.8 ms of the mean, postings 1.4, and lanes elsewhere 0.2. Funnels that no new path takes pay up to 0.5 ms for the attempts. The region's 6.6 has one outlier.
Two more paired runs with 4 GB gave 16.4; 12.2 and 21.2; 14.3, in which the chain indexes appeared only during the measurement.

"Off" already has the span index under the common policy, which ended its builds for fresh steps. With that, one unpaired run each of 04129b54 and of main before d5ca3455 gave 27.5 and 19.0 ms
for fresh steps, with equal digests. That is 1.4 times, within the noise of the aim.

One shard of 6 million rows, three or four steps in any order, ranges from a thirtieth of the table, paired in one thread: `no-sessions` takes 3.5 ns a row instead of 5.6, and 1.5 where the chain index applies. `visitors` stays at 5.8.

## The lane index

The first design was meant to replace the span index: no memorized steps, one block a segment, and the plain recurrence for 16 users in a vector. The estimate was 0.25 ns a row for the loop and 4 ns a lane.

| Version | ns a row of a long range, without a condition | The run path with its span index |
|---|---|---|
| Deadlines, with a branch on the step count inside the loop | 3.2 | about 1.0 |
| Starts and durations in two unrolled loops, parts by bucket, late events only within their window | 1.5 to 1.8 | 0.96 |

**What was wrong with the estimate.**

- C2 allocates a loop-carried vector that is assigned under a condition: 1.0 ns a row instead of 0.35, and it does not show as allocation in a CPU profile. Hence one loop for three steps and one for five.
- A step costs 0.08 ns a row in cache and in memory alike, and twice that beside a busy sibling thread. Tracking the steps seen with a mask cost 0.02 more than telling them from distinct initial starts.
- A lane costs about 45 ns for its ordinal, unit and state, as much as a run costs the run path in all. Any design with scattered work for each session stays near the run path.
- Only 1% of the units have a late event that matters, but a lane's events are in one cache line each, so they take 16% of the time.

So lanes win where the run path reads rows: at the bounds, in small segments, and without a span index. The span index stays for long ranges with groups, conditions or an end, and `PathCosts` chooses.
On `visitors`, with two or three rows a lane, lanes took 21 ns a row against 7, so such segments get no index.

Not built: 16-bit lanes with rounded times. They halve the loop (0.12 against 0.20 ns a row for four steps), which is under half of the cost, and send the users near a bound or the window to the sort.

## The chain index

The study's [chain lists](../studies/funnels/README.md) belong to the newest segment among their rows, so every new segment reads an hour of older rows, and each segment repeats its users. One index for all large segments
of a shard has each user once: 3.0 bytes a row of its segments for 216 prefixes, against 9.9 for the same funnels. Its key lists the segments, so it is immutable like every other block, and nothing tracks lineage.

Reading it takes 0.03 ms a shard. The rest is the newer rows: on average 7,300 lanes in four intervals, or 0.65 ms. A build takes 55 to 70 ns a row, which is 0.5 s a shard, whenever the segments of 128,000 rows or more change.
The build is not incremental, because a merge hides which rows are new. A lower threshold shortens the tail and multiplies the builds; no other value was measured.

| Not built | Why |
|---|---|
| Units of a key and an attribute | By estimate 3 to 4 bytes a row and one more build for each attribute, to save 0.4 ms of the mean funnel each |
| A mutable view, updated by each commit | No tail, but an array for each window takes 12 bytes a row, and concurrent snapshots need an undo log |
| Closed ranges | They need every minimal chain, not the latest |

The planner's first rule compared the counts of two trees only when the best tree changed, so a funnel that became popular later never got its index. It now counts the funnels that the best tree would have served.

## Postings

An entry is 6 or 7 bytes in row order. Sorting by time would save the scan of a cut segment's list, which takes about 0.1 ms a node.

## Postings of two bytes

**Problem.** With two copies of each shard, a real node has almost no budget, so the 530 MiB of postings never existed there. The run path that served instead kept a run index and bitmaps of the category, 10 MiB a shard and outside the budget.

A posting is now the distance to the previous row in 12 bits, and one of the 14 most frequent step codes or "other" in 4. Times are read only where a bound may cut the run, and for units that have the first two steps.
A segment without postings finds the same rows by a scan of the column, so the path needs no index and no other path builds one.

| Category funnels, paired in one run at a load average of 120 | MiB for ten shards | Shortest range (ms) | Mean (ms) |
|---|---|---|---|
| Run path, with its run index and bitmaps | about 100 | 2.8 | 12.9 |
| Posting path, by column scans | 0 | 3.5 | 13.3 |
| Posting path, with postings | 180 | 1.9 | 5.7 |

The old postings were not paired with the new ones. In separate runs they took 1.2 to 1.5 ms for ranges under 700 s, and the new ones 1.1 to 2.0.

- The first version read each posting's run record and step code before it tested the time, and took twice as long for short ranges. It now drops rows by the runs' one-byte time ranks first.
- **Wrong guess: the scan would beat the run path.** It is bound by memory at 0.25 ns a row, and late rows keep half of a cut segment's runs in the range.
- The run index was still built at first. One segment with mixed runs sent about a third of the grouped funnels to the run path, as did every stripe. The path now finds the group of each row.
- Its cost on other tables is not established. In one run each of seven `no-sessions` funnels with and without the path, a shape that it does not serve differed threefold.
- Reading the "other" codes is 17% of the path. Classes by hash for the rare codes could save two thirds of that, which is 0.3% of a scan, and were not built.

## Memory

MiB on the node of 96 million rows: chains 219, postings 527, lanes by key 413 and by run 341, span index and step ranks 140. That is 18 bytes a row, where 12 were planned. The common budget drops the least valuable first.

## With a full budget

The node benchmark had memory for everything, and hid these faults, which a run on 30 nodes showed: the chain indexes were built, and served about a third of their funnels.

| Fault | Fix |
|---|---|
| The budget refused the lanes of a newer segment, so the whole shard fell back | They are always built beside a chain index |
| Each new tree or segment list restarted the count of misses | The planner carries it over |
| A queued build that the budget refused got the penalty of an evicted index: 3 of 10 shards waited 60 s more | No penalty; all shards then had an index after 77 s instead of 149 |

The first guess for the last one was too low a value. Tripling it changed nothing, and was kept because other indexes count a whole segment for each request.
A start still builds each shard's index two or three times while the tree grows, about 13 s of a core in all.

## What stands in the way

With all indexes, by the CPU of the shards in one run at b08c3ce9:

| Funnels | Share of the CPU | Needs |
|---|---|---|
| Grouped | 33% | A chain index for each attribute |
| By key, ends now | 22% | A shorter tail, so incremental builds |
| Platform, region or campaign | 21% | Less work to bind a segment |
| By key, closed | 18% | All minimal chains |
| Stripes; postings | 4%; 2% | |

Each of the large ones costs memory that a node with standbys does not have. The shortest range still costs 35 to 40% of the mean.

## Tests

`IndexDifferentialTest` repeats a funnel until its chain index exists, before each deletion, merge and change of the schema. `FunnelDifferentialTest` compares the three paths with the engine on ties, late rows,
NULL times, hot keys and 17 days. They found a stale choice of segments that was never replaced, key ordinals that were assigned after their table was sized, and an initial start that hid a step.

| Mutation | `IndexDifferentialTest` | `ChainIndexTest` |
|---|---|---|
| A scan uses an index with a segment that its snapshot lacks | Fails in one of two seeds | Fails |
| The key omits the segments | Passes, which is why the other test deletes from an older segment alone | Fails |

The lane tests also pass 40 seeds with `-XX:UseAVX=2`. Speed was measured only with AVX-512.
