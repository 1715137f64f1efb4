# Scan kernels: runs, batched misses and a span index

[general-aggregates.md](general-aggregates.md), [general-funnel-kernel.md](general-funnel-kernel.md) and [conditions.md](conditions.md) describe the designs that followed.

**Problem.** 300 scans in flight on about 400 cores leave 2 core-seconds for a mean range of 3.8 billion rows: 0.5 ns a row.
Kernels that visit rows cannot do that; the generic engine over the cache takes 1.7 ns a row on the campaign mix and 25 on the funnel mix.

All figures are from `scripts/benchmark-scan` or its earlier forms, in ns per row in range, on a shared machine at a load of 30 to 90
on 32 cores. Unchanged code varied by up to 50% between runs, and the method changed on the way (a time budget, then 100 fixed
queries, then the best of four passes). Only the final on/off pairs are like for like, and they are single runs. Smaller steps are given
by their share of the profile.

## Layout: sessions as runs

The reference kernels assumed that a user's rows in time order keep session attributes in long runs. At 6.7 sessions a user in 10,000 s, with
heavy-tailed activity and rows up to 10 minutes late, I estimate that a third to a half of the sessions interleave with another, and a
bot's all do. So the cache sorts each key's rows by a detected cluster column first. Time order was not measured on ordinary shards; stripes,
which do keep it, show its price: 1.7 against 0.35 on the campaign mix.

Type-first order was not built either. Its benefit, reading only a funnel's event types, comes from a row bitmap per frequent code at 1/8 byte a row.

Dictionaries are per table, not per segment, so a group's code is an array index across segments and shards. A shard has 10 to 20
segments, most of them small, and a mapping per segment would have cost more than scanning them.

## Steps

| Step | Campaign mix | Funnel mix | Note |
|---|---|---|---|
| Runs, run index, row bitmaps, level bounds | 0.76 | 3.6 | I had estimated 0.2 and 0.35. |
| Stages over batches, time ranks, time bins, span index | 0.71 | 2.9 | |
| Loads in loops of their own, contiguous links per key | 0.42 | 1.6 | |
| Backward search, first group without hashing, word comparisons, huge pages | 0.43 | 1.2 | |
| Compact span index, 3-byte times | 0.35 | 1.07 | 24 to 20 bytes a row |
| Final, with `scan.adaptive_indexes=false` | 0.38 | 1.62 | |

**Why the estimate was wrong by 4 to 10 times.** It counted instructions. A C test gave 190 to 520 ns for a dependent miss and 14 ns
for an independent one, and the profile was mostly binary searches in the time column and first reads of bitmaps.

**Late rows cross time bounds.** About one row per session is up to 10 minutes early, so every session that starts within 10 minutes after a
bound crosses it: 22% of the profile on real machines. Splitting those rows off would double the runs. Instead one-byte ranks decide 64 runs at
once, and the crossing runs are searched in lockstep. It is still 15% of a funnel.

**Overlapping misses in Java.** There is no prefetch instruction, and a load overlaps only within the reorder window. A loop of about 80
instructions a run still paid 60 ns a miss, where C with a short body paid 24. I suspected that speculative store bypass was
disabled; it was not. Loops that only load fixed it. Their first version stored the sum in a field, and the compiler removed them.

**Span index.** The workload has 182 step sequences and 5 windows with fresh time ranges, so results do not repeat but step prefixes do.
One byte per run and prefix gives the run's level for any window. Alone it gains 1.5x on the mix (2.1 to 1.5 at 30 minutes, 3.2 to 2.5 at 1).
It gains no more because time bounds and searches across runs remain, at 15% and 35%. As one byte for every run it took about 4 bytes a row; keeping only
runs with a chain takes about 1.3. Building all segments in the first query gave 40 to 110 s latencies on a cold cluster, so a query builds one segment per shard.

**Search across runs.** Starting from the last step, which is usually the rarest, took it from 19% of the profile to 13%.

**Vector API.** An unsigned byte comparison with `toLong` took 11% of a funnel even on prefetched lines; I did not find the cause. The same test on
eight plain words takes 2%. Equality on codes still uses vectors.

**Huge pages.** `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` depends on the launcher and on the arena, so blocks come from slabs with `madvise`. In C, huge pages cut a
dependent miss from 519 to 323 ns. In the kernels the gain was within the noise.

## Stripes of a hot key

A 30 s cell leaves about 8 rows of a session, too few for runs, so those keys stay in time order. With one range per selected row, the two nodes
that held stripes halved the throughput of 26.

| Step | Campaign mix | Funnel mix |
|---|---|---|
| Row masks; funnels skip groups that have reached their bound | 2.4 | 1.8 |
| Groups with a constant key are looked up by code, not hashed | 1.6 to 1.7 | 0.9 to 1.2 |
| Cells of 120 s (rejected) | 1.9 | 1.3 |

Longer cells did not help. Late rows probably keep the mean cluster under the threshold of 20 rows, and the newest cell becomes a larger hot spot.

## Not tried

- Shared scans and cached partial aggregates. Exact distinct counts and funnels do not add up across segments.
- Generated code. The profile is misses and bookkeeping per run, not dispatch.
- A dense path that keeps two bytes per run instead of a 16-byte record; estimated at 20% of a funnel.
- Row postings for stripes. Comparing codes is 13% of their aggregates.
