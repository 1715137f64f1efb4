# Funnels: lanes of rounded times

**Problem.** Funnels were two thirds of the scans' CPU [at full size](peak-after-the-redesign.md), and had to cost half as much. The [lane and chain indexes](lanes-chains-and-postings.md) hardly served there:
lanes took 4.5 bytes a row for each of two layouts, and a chain index was replaced before its build was amortized.

**Result: the factor of 2 is missed.** Lanes take 2.6 bytes a row instead of 4.5. In [whole runs](#whole-runs), funnels with fresh steps cost 1.07 to 1.18 times less than with the earlier lanes, and reference funnels the same.
On `no-sessions` the gain is 1.6 times, and on `visitors` there is none. Nothing here was measured on separate machines by itself.

## The roofline

In C on the test machine (AMD EPYC, Zen 4, other tenants): a sequential cache line takes 2.7 ns, an overlapped random one 1.5 ns from 256 KB, 3 ns from 4 MB and 15 ns from memory, and the five-step loop 6.1 ns for 32 slots, from any level.
A mean funnel by key reads 19 million slots and 400,000 lanes on a node. That gives 4 ms for the loop and 2 ms for the states, where the run path with its span index takes 17 to 25 ms.

The plan was therefore to replace the span index, the step ranks and the chain index by one index of 2.5 bytes a row that memorizes no steps. **That estimate was wrong by 2 to 3 times**, as the two before it were.

## Lanes against the run path

`bench query-node`, reference steps, no chain index, paired in one process by the lowest bit of a range's start. One run of 30 s at a load average of 120 on 32 cores. Task CPU in ms, runs; lanes.

| Range from | 50 s | 97 s | 188 s | 365 s | 707 s | 1,371 s | 2,659 s | 5,157 s | ms + ns a row |
|---|---|---|---|---|---|---|---|---|---|
| By key, ends now | 9.2; 4.2 | 16; 6.0 | 14; 6.3 | 16; 9.6 | 21; 14 | 26; 21 | 44; 37 | 58; 75 | 13 + 0.77; 3.6 + 1.12 |
| By key, closed | 18; 8.0 | 19; 6.6 | 20; 8.8 | 19; 10 | 22; 16 | 30; 26 | 41; 47 | 61; 62 | 18 + 0.60; 7.5 + 0.93 |
| Grouped | 12; 7.1 | 17; 9.9 | 18; 12 | 18; 17 | 25; 25 | 37; 41 | 57; 72 | 103; 116 | 13 + 1.40; 9.2 + 1.84 |
| One platform | 6.9; 5.4 | 8.8; 8.3 | 7.9; 7.9 | 7.9; 9.8 | 9.7; 14 | 18; 21 | 23; 40 | 31; 61 | 7.6 + 0.40; 6.5 + 0.90 |

So lanes remove most of the constant, and have the steeper slope. The span index stays. Most of the gain needs lanes for only the newest tenth of the rows, so each scan now reports its saving to the [index policy](index-policy.md).

Of a long funnel by key, the loop takes 31%, the states 17%, the exact times 25%, numbering and listing 9%, and the bounds and the other work of a tile 14%. No part is left whose removal would change the order of the two paths.

## Each change by itself

Funnels by key that end now, with fresh steps and lanes for all ranges. The machine's speed varied twofold between runs, so the figure is the funnel's CPU over that of the mean report in the same run. Each is one run.

| Version | Funnel over report | Bytes a row, by key + by run |
|---|---|---|
| 16 lanes of exact times | 8.0, 8.4 | 4.5 + 4.5 |
| 32 lanes of 16 bits, four parts | 7.3 | 2.8 + 1.9 |
| Key ordinals in the lanes, tiles grouped by last time, two parts, exact reads in batches | 7.9 | |
| No vector passes through a method of the matcher; uncounted loops | 6.4 | |
| One state for each key ordinal, in place of numbering; one part | 5.4 | 2.7 + 1.6 |
| Units as ranks in a bitmap, in its place; one search for each cluster of uncertain events | 5.3 | 2.6 + 1.5 |
| The row before it with intervals of 17 minutes (not kept: a short range costs 20% more) | 5.2 | 2.4 + 1.7 |

- **The narrower slots alone gained nothing in time.** The compiled loop allocated one of its vectors in every iteration: C2 stops inlining a project's own helper methods in a long caller, and the last one took a vector.
  The old loops had the same fault, which is 6 to 10% of all allocation. A CPU profile shows it only as time in a store; the machine code showed it, and about 100 instructions that set up a counted loop.
- Ranks replaced the state for each ordinal because they also serve groups, whose funnels went from 14.1 to 11.6 reports.
- Of the 108 searches of a shard, 8 raise a level. Reporting a bound's event only if it can start or end the longer chain was added later, and was not measured by itself.

One shard of 6 million rows, three or four steps in any order, windows of a minute to a week, paired with the run path in one thread, three rounds of 150 funnels, in ns a row:

| Table | Run path | 16 lanes | 32 lanes, intervals of 2 to 5 hours | Intervals of 9 to 19 hours (kept) |
|---|---|---|---|---|
| `no-sessions` | 8.5 to 9.7 | 6.2 to 7.5 | 6.0 to 6.2 | 3.9 to 4.3, in 3.3 bytes a row |
| `visitors` | 9.0 to 10.9 | No index | No index | No index: it would take 10 bytes a row |

## The chain index covers settled segments

With [paced builds](index-policy.md), long funnels by key still took 29 and 52 ms after 140 s, while chain indexes were half of all builds. The level-1 segments of all shards change together, and a merge of them ends the use of an index.
The guess was that the builds never catch up. The runs below show that they mostly do within six minutes, so this change only aims to save builds.
It therefore leaves out the segments below level 2 if the others have most rows. A new level-2 segment leaves the previous index valid, and at full size that happens every 21 minutes. Lanes take the newer rows.

## Whole runs

`bench query-node --warmup 130s --duration 40s` on an otherwise idle machine of 32 cores, with all six nodes of a run side by side. It compares 04b4b29a with the same commit without the changes of this entry.
The digests were equal. Three runs, in their order; the first also wrote files.

| Flags | Funnel (ms): before | After | All threads, ms a scan: before | After |
|---|---|---|---|---|
| `--standby-shards 10`, a budget of 1,000 MiB | 13.3, 12.5, 10.8 | 15.0, 12.3, 10.6 | 8.9, 8.6, 7.4 | 9.6, 8.5, 7.4 |
| `--standby-shards 15`, 580 MiB | 13.3, 11.8, 11.1 | 14.9, 12.2, 11.5 | 9.0, 8.0, 7.6 | 9.5, 8.4, 7.9 |
| `--fresh-steps 1` | 21.8, 20.9, 18.3 | 18.4, 19.5, 16.1 | 12.9, 12.8, 11.1 | 11.3, 12.0, 9.9 |

**Reference funnels gained nothing, and lost up to 13% in the first run.** Those of the longest range that end now took 14 to 58 ms after the changes and 17 to 40 before, so in both builds many shards still lacked their chain index.
The shortest range costs 28 to 37% of the mean funnel, against the floor of 15%.

One more run side by side, at 62e7671b with a warm-up of 380 s, on a busy machine, had a full budget of 1,070 MiB in both builds. Its digests were equal.

| Task CPU (ms): before; after | 50 s | 97 s | 365 s | 1,371 s | 5,157 s | Mean |
|---|---|---|---|---|---|---|
| By key, ends now | 5.3; 4.1 | 6.5; 5.8 | 9.1; 9.0 | 13; 14 | 21; 20 | 11.3; 11.2 |
| By key, closed | 16; 7.4 | 15; 8.5 | 18; 13 | 34; 28 | 68; 71 | 31; 26 |
| Grouped | 14; 9.6 | 18; 13 | 25; 18 | 39; 47 | 107; 114 | 38; 38 |
| One platform | 9.5; 7.3 | 9.5; 8.1 | 11; 11 | 16; 20 | 41; 48 | 17; 17 |
| One category | 2.5; 2.8 | 3.7; 2.2 | 3.9; 4.6 | 5.4; 8.9 | 17; 27 | 5.9; 8.0 |
| **All funnels** | 5.8; 4.7 | 7.7; 5.9 | 9.7; 8.7 | 16; 18 | 32; 38 | **14.1; 14.6** |

All threads took 11.5 and 11.7 ms a scan. **So short ranges gain, and long ones lose as much.** Two causes are likely, and neither was isolated: short ranges no longer request the span indexes of the newest segments, which long ones need,
and lanes of old segments take the budget of postings. The settled segments cut chain builds from 4.5 to 2.8% of the samples, in one profile each, and did not make the funnels cheaper. The run has no level-2 merge, so the lanes beside the chain index grew to 18 minutes, near their worst case.

## What stands in the way

In the third run, with all the memory, by the funnels' CPU:

| Funnels | Share | Needs |
|---|---|---|
| Grouped | 31% | Each session of a long range is listed, hashed and compared, at 60 ns or more on either path. Only memorized chains for each attribute avoid that, at 3 to 4 bytes a row each. |
| By key, ends now | 22% | Lanes for up to 21 minutes of rows beside the chain index |
| By key, closed | 16% | Lanes for old segments, which the budget ranks last |
| One platform | 14% | As for groups |
| One category, region or campaign | 17% | Postings; less work to bind 60 segments |

On real nodes the stripes of hot keys add 16% of the funnels' samples. Two fifths of that is grouped funnels, whose rare groups never reach their bound. They were not changed.

## Not built

| Idea | Why not |
|---|---|
| 8-bit lanes | Ticks of 2 s would treble the searches at the bounds, which already cost as much as the loop |
| Lanes that also know the run of each slot, in place of the second index | No bits are left beside 500 codes, and a tile needs a pass for each run |
| The depth of each unanchored chain in the state, to skip searches | By estimate 30% of the searches, or 3% of a funnel |
| A direct table in place of the hash of the run path's groups | It stays in the CPU cache only up to about 12 groups, for 1% of the mean funnel |
| Lanes for the newest segments within the run path | A late row ties every chain within 10 minutes and a window of it to the older segments |

## Tests

`LaneDifferentialTest` puts bounds and windows within a millisecond of rows and chains, with gaps of 0.3 s to 50 minutes, up to 3,000 codes, negative times and outliers. It passes 200 seeds, and 40 with `-XX:UseAVX=2`. Speed was measured only with AVX-512.

| Mutation | Seeds of 8 that fail |
|---|---|
| A chain one tick longer counts as certain; the longest possible one is one tick shorter | 8; 7 |
| An event in the state's last tick is not late | 0 at first, and 8 after keys with two close rows in different files were added |
| A first step in the tick of the start causes no search | 2 |
| A search ends at its event one step too early | 7 |
