# One funnel kernel for every unit, group and mode

**Problem.** The [previous kernel](funnel-kernel.md) took one funnel by bucket key over coded groups. A second aggregate, `FILTER`, an item, a local date or a session
sent the query to the generic engine, and the varied funnels were about 2.5 times cheaper than ClickHouse. Funnels were also two thirds of the scan CPU on real machines.

**Result.** The kernel is general, and the varied funnels pass 10x by less than the difference between two runs. The reference mix is not cheaper.
[funnel-kernel.md](../../docs/internals/funnel-kernel.md#cost) has the figures. Run at the same time, the previous kernel and b4b71c0 took 0.76 and 0.91, 0.78 and 0.98, 0.79 and 0.96,
0.81 and 0.82, and 0.83 and 0.81 ns a row on the mix.

Figures here are CPU nanoseconds per row in range, on a shared machine at a load of 30 to 95 on 32 cores, where one build varies by half from minute to minute.
So rivals ran alternately in one JVM on the table of `scripts/benchmark-scan`, and only figures within a row compare. Each row is one such comparison.

## Finding the chain within a run

| Design | 30 minutes | Previous kernel | Index, bytes a row | Verdict |
|---|---|---|---|---|
| Carry propagation over the step bitmaps of each key's best run, cut into window-sized intervals | 2.28 | 1.73 | 0.125 a window | Scattered reads of five bitmaps |
| The same in one sequential pass over all rows | 1.52 | 1.08 | 0.125 a window | A dependency of 8 cycles a word and step |
| That pass vectorized, without late rows (d933fbb) | 1.85 | 1.70 | 0.3 more | Reads 1.1 bytes a row at 9 ns a line; 1.4 to 1.7 times slower at 1 minute, by group and with a condition |
| **The span index** (e20024e) | 1.52 | 1.36 | 0.005 a prefix, about 1.1 for the mix's 218 | Chosen. Later pairs: 1.52 and 1.74, 1.28 and 1.34 |

I expected the sequential pass to replace the index. My estimates were two to three times too low: no stage is above a fifth of the profile, and each is cache misses and mispredicted branches.

Two rivals were built only as inner loops over synthetic arrays of 80 MB, and were not kept:

| Design | Measured | Per reference row | Index, bytes a row | Why not |
|---|---|---|---|---|
| SIMD across 16 keys, time and step mask in 32 bits | 0.64 ns an element, 0.83 with state carried between segments | 0.66 | 3.2 | About 2.5 times faster, but only without conditions or groups, and before keys with late rows. Real nodes have 0.1 to 0.5 of 3 GB free. |
| Event lists per step, merged level by level without branches | 5.2 ns an event | 2.1 | 6.3 | The steps are 40% of the rows. |

SIMD across keys is the only design found that could take a third off the mix. It needs memory that standbys now use.

## The span index on a cluster

The mix with cold CPU caches (`-Dscan.coldCpuCache=true`), by the number of leading steps indexed:

| 0 | 2 | 3 | 4 | All |
|---|---|---|---|---|
| 1.59 | 1.37 | 1.27 | 1.08 | 1.05 |

A block costs 0.8 ns a row to build, so all prefixes cost about 150 ns a row for each new segment. Three factors thus explain why a cluster pays about twice the
microbenchmark: cold CPU caches (1.2 times, in separate runs), prefixes that are not yet indexed (up to 1.5), and the builds (1.08 to 1.35 in profiles of real nodes).
A query now builds a block with a probability that follows the segment's size and the share of runs that it selects. That was not measured on a cluster.

| Tried on the mix | Before | After | Kept |
|---|---|---|---|
| Three marks a run instead of one, to read fewer runs at the range's start; bitmaps of runs interleaved | 0.92, 0.75, 0.90, 1.07 | 0.86, 0.74, 0.96, 1.05 | Yes, on the guess that misses cost more on real machines |
| One prefetch for all lines of a batch | 0.74 | 0.74 to 0.76 | No |
| Parts twice as large | 0.74 to 0.76 | 0.76 | No |

## Groups that vary within a run

Core-milliseconds for one query over the 30 million rows of `no-sessions`, in consecutive runs:

| Change | By user and item | Three groups | By campaign |
|---|---|---|---|
| A piece per streak of equal groups, parts of 10,000 runs | 5,861 | 2,634 | 862 |
| Parts sized by their pieces, one piece per group and chunk, unread integers as their own ids | 1,719 | 1,229 | 596 |
| Parts a third of that size | 1,258 | 942 | 409 |
| Pieces by vector comparison, unit lookup in three loops | 1,490 | 1,009 | 495 |

The last row ran under a higher load. Finding pieces fell from 24% to 10% of the profile with three groups, and did not change by item.

In a hot key's stripe, grouped funnels first cost 2.1 ns a row against 0.66 before. Searching only a unit's newest pieces and dropping the rows of saturated groups gives 1.2,
which is still a loss. Selective conditions went from 0.5 to 0.2 by matching their rows once, so the mix in a stripe is 0.75 against 0.69 in separate runs. Side by side on a quiet machine it was 0.98 against 0.53.
Batches of 4 long runs and searches of 32 pieces then took it from 0.46 to 0.37, beside 0.35 for the previous kernel (one run).

## Sessions

A session can span keys, so its events must meet. Writing states in the kernel and not combining them before the final merge took `visitors` from 8,090 to 4,210 and then 2,400 core-ms.
Proving first that no session spans keys was estimated at 1,800 and not built: sessions that begin before a login would waste the proof.

## A second pass

The varied funnels stood at 6.9x, 7.8x and 9.5x on `reference`, `no-sessions` and `visitors`. The changes below explain only a part of the rise since then:
filters, groupings and the machine's load changed too. Two runs a few minutes and commits apart gave 9.1x and 10.9x on `reference`, and 11.7x and 12.7x on `visitors`.

| Change | Measured on | Before | After | Kept |
|---|---|---|---|---|
| No derived column for a lookup or predicate on a small dictionary, map keys included | Join on `visitors`, core-ms in separate runs | 1,260 | 130, 112 | Yes |
| Stop matching at the highest reachable level; check capacity before growing event arrays | Sessions on `reference` and `visitors`, separate runs | 436, 2,560 | 366, 2,690 | Yes, though within noise |
| Compare all 64 rows of a chunk, without a branch on its length | Item, local date and campaign on `no-sessions`, core-ms | 1,248, 412, 401 | 1,244, 473, 441 | No |
| Then a piece per row where a sample has few equal groups | The same | 1,244, 473, 441 | 1,299, 486, 395 | No |
| Then units of one piece decided by row order, four steps tested a pass, no pruning without runs | The same | 1,299, 486, 395 | 1,251, 435, 366 | Yes |
| Those three alone | The mix, ns a row | 0.94, 0.92 | 0.92, 0.89 | Yes |
| Read a constant run's group without its first row | The mix | 0.92, 0.89 | 0.94, 0.86 | No |
| Keep the unit table twice as large between parts | The mix, and its grouped shape | 0.86, 1.46 | 0.88, 1.63 | No |
| Prefetch only the last 8 times of a chunk | The mix | 0.86 | 1.08 | No |
| Parts of 6,000 runs, not 14,000 | The mix | 0.86 | 0.95 | No |
| Keep only the runs in the window before a run with an unreached step | The mix | 0.86 | 0.97 | No |

The last three ran with less JIT warm-up than their baseline, so they show no gain rather than a loss.

The mix's profile is flat: listing runs 23%, run chains 15%, pruning 6%, reading pieces 20%, search 16%, and most of the rest binding segments.
With a 30-minute window, 16% of the units are searched and 58% of those searches raise the level, so no pruning could remove more than 42% of them.
In the grouped funnels of `no-sessions` a unit has 1.0 to 1.3 pieces on average, so most of the cost is creating units, which every exact count needs.

## Modes

Each mode is a condition on a chain, not on a scan order, so ties cannot change a result. `strict_once` then needs a bipartite matching of steps to the rows of one time.
In every mode the stepwise maximum of two chains is a chain, so one chain per length is enough state, and the step times are unique.
`strict_order` has no lower bound from a subset of the rows, so a hot key's events must move for it.
