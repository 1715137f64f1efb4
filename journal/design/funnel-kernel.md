# Funnel kernel: flat stages instead of a loop per run

[general-funnel-kernel.md](general-funnel-kernel.md) describes the design that followed.

**Problem.** Funnels were two thirds of the kernel CPU of the peak benchmark, at 1.07 ns a row in range, and the goal needs 0.25. The profile was
flat: searches across runs 34%, collecting runs 25%, time bounds 13%, and no method above 8%.

**The goal is missed.** The mix is 1.4 to 1.9 times cheaper, not 3 to 5. The old and the new kernel ran at the same time on three cores:

| Funnel mix | cf835a4 | b8f20cc |
|---|---|---|
| Three runs | 0.98, 1.13, 1.65 | 0.69, 0.79, 0.86 |
| `scan.adaptive_indexes=false`, one run | 1.40 | 0.93 |
| In a stripe, one run | 0.85 | 0.37 |
| Grouped funnels in a stripe, one run | 2.73 | 0.65 |

The old kernel suffers more from load, so the quietest pair, 1.4 times, is the one to trust. The two commits also differ in the cache's layout and filters.

Figures are ns per row in range for the funnel mix of `scripts/benchmark-scan`, on a shared machine at a load of 25 to 195 on 32 cores. The old kernel
measured 1.04 to 1.61 there from one minute to the next, so each step is given beside a run of the old kernel just before it. The steps are single runs.

## What a loop costs

A microbenchmark gave 0.6 ns for a scattered OR into 250 KB, 0.8 ns for a branch-free compaction, 2.5 ns for a sequential line and 10 ns for an
overlapped miss. The old kernel paid 16 ns a run to do little more than the first two. So every stage became a series of short loops without branches.

A mean query without a condition has these counts per shard:

| Window | Runs | Keys | Runs read at a time bound | Keys undecided by single runs | Searched | Raised by the search |
|---|---|---|---|---|---|---|
| 1 minute | 55,000 | 14,600 | 6,700 | 3,900 | 2,100 | 570 |
| 30 minutes | 55,000 | 14,600 | 6,500 | 3,000 | 2,000 | 1,390 |

## Steps

| Step | Old | New | Stripe |
|---|---|---|---|
| Bounds on bitmaps, bit-sliced span index, lazy time bounds, lockstep search, groups by last writer | 1.20 | 0.81 | |
| Binary search in registers after a prefetch; finishing a chain within its chunk; a signed vector comparison for ranks | 1.61 | 0.93 | 1.86 (old: 0.83) |
| Parts of 10,000 runs; bitmaps for steps in stripes; skipping saturated hot keys | 1.60 | 0.74 | 0.35 |
| Comparing the runs of a key in pairs | not run | 0.85 | 0.37 |

**My estimate was wrong by 2.3 times.** I predicted the counts above correctly and 0.43 ns a row without a condition; the first version took 1.1. It ran about
15 million instructions per shard by my count, many of them bounds checks, and reads of the time column and of the step bitmaps were 28% of its profile.

**Lazy time bounds.** A run that crosses a bound is read only if it can still raise its key. A run whose late rows alone cross it, over half of them, keeps its indexed
level if the chain starts after its third row. One bit per entry and one byte per run tell that.

**Parts.** A query over 5,000 s has 140,000 runs a shard, and its arrays left the 1 MB second-level cache. Runs are sorted by bucket, so a range of buckets is a range of
runs in every segment. This step is the 1.7x to 2.2x in the table, under heavy load; the other two changes in its row concern hot keys.

**Comparing pairs gained nothing here.** It cut the search and its reads from 32% of the profile to 25%, and raised the filter before it from 7% to 14%. Alternating runs gave 0.69 and 0.72 with it, and 0.66 and 0.73
without. It stays because it trades cache misses for arithmetic, but that this helps on other machines is a guess.

**Stripes got slower first.** A code got a row bitmap by its number of runs, and a stripe's runs have 2,048 rows, so each step compared codes on every read: 42% of
the profile. What remains is comparing the codes of a condition (28%) and groups that never reach their bound, such as rare regions.

**Index builds.** On real machines, reading runs without an index was 18% of a node's CPU and building indexes 7%, because segments are replaced before ten uses of a
funnel have indexed a shard. A segment now uses whatever leading steps it has, and each query adds one step to every segment. The benchmark's segments never change, so
it does not measure this.

**Funnels whose steps never repeat** take the path of `scan.adaptive_indexes=false`, except for leading steps that do repeat. They were not timed separately.

## Estimated and not built

| Option | Estimate | Why not |
|---|---|---|
| Minimal chains as (key, start, end) per segment and prefix | 0.05 ns a row where it applies | The mix has about 200 prefixes: 12 bytes a row, or 2.5 for open-ended ranges only. |
| The latest start per key, prefix and window across settled segments | The mix falls by a third | Serves only open-ended funnels without a condition or group, 30% of the queries and 46% of the cost. Takes 2 bytes a row, and the 3,000 active keys of a shard still need the general path. The best next step. |
| Chains across runs in the span index | The mix falls by a quarter | A block would depend on the older segments, which compaction replaces. Within one segment it saves only 40% of the searches. |
| Carry propagation over rows in (key, time) order | 0.05 ns a row without a window | Windows, time bounds and groups need the rows again, and chains across segments the same search. |
| Times per step as posting lists | The search takes half | 3.2 bytes a row. |

Building all prefixes of a set of steps in one pass over a key's rows takes about 4 updates a row, against a pass per prefix now. It would make the second and third options cheap to build.
