# Aggregate kernel: covering indexes and fewer bytes a row

**Problem.** Filtered, grouped aggregates with exact distinct keys are 60% of the scans. They cost 0.29 ns a row in range on ordinary shards
and 1.5 in stripes of hot keys. The targets were 0.1 and 0.2, with little more cache memory.

The profile had no single cause: distinct keys 23% (a third of it the correction of keys that several segments have), sums 17%, reading
groups 16%, time bounds 12%, listing rows 11%. Each stage paid its own scattered misses per run, and a stripe compared every row's code.

Figures are from `scripts/benchmark-scan` in ns a row in range, on a shared machine at a load of 40 to 600 on 32 cores. "Mix" weights the nine shapes
by their share of the class; a drawn mix of 100 queries has too few of the costly ones and read up to 30% higher. Separate processes varied by 50%,
so only the final table and the pairs marked "one process" are like for like.

## Options

| Option | Estimate | Decision |
|---|---|---|
| Cached results per segment | Counts and sums add up, distinct keys do not. Rows up to 3 days late put a time bound inside almost every segment. | Not built |
| Last-occurrence marks per shard, which make distinct keys additive | Serve only ranges that end now, and change with every commit | Not built |
| Key bitmaps per (filter value, group) | 4 KB for each of 24,000 pairs of channel and page | Not built |
| Copies of the group columns in filter order | 8 more bytes a row in stripes, for 0.06 instead of 0.15 | Not built |
| Entries in filter order, then one sort by key per shard | 0.1; 0.15 in stripes | Built |

An entry is a partial aggregate of the finest useful grain: one code, one key, rows in time order. It has its row count, and its counts per time bin.
A run with one code is one entry. A hot key's rows become a list per code, so both kinds of shard take the same path. Sorting 8-byte subentries by key
replaces the correction pass. Four 15-bit time marks per entry (the first three rows and the last) decide a bound that only late rows cross.

## Steps

| Step | Mix | In a stripe | Bytes a row |
|---|---|---|---|
| Start | 0.33 | 1.4 | 12.7; stripe 16.4 |
| Covering indexes | 0.135 | 0.22 | 14.4; 21.1 |
| File positions as extents | | | 11.8; 17.7 |
| Time bins copied a batch at a time; lockstep search of times; values in one branch-free loop | 0.146 | 0.20 | |
| Values in three short loops | 0.114 | 0.20 | |
| A hot key finds its groups after counting | | one channel by page 0.35 to 0.27 | |
| Codes packed to 9 to 14 bits | no change beyond the noise | not packed | 0.6 to 0.9 less a column |

| Final, three runs side by side | Start (`cf835a4`) | Now | Now, `scan.adaptive_indexes=false` |
|---|---|---|---|
| Ordinary shards | 0.286, 0.299, 0.288 | 0.120, 0.121, 0.128 | 0.305, 0.406, 0.346 |
| Stripe | 1.44, 1.65, 1.56 | 0.203, 0.223, 0.278 | 2.15, 1.83, 2.16 |

That is 2.4 times on ordinary shards, which misses the target, and 6.6 times in stripes. With a tenth of the rows in stripes it is 3.1 times.
The last column is also the cost of a shape that never repeats. It lacks the row bitmap of `IS NOT NULL` that the first column has, which is
most of its loss in stripes. Building all indexes of the mix takes about 40 ns a row, and 80 in stripes: an eighth and a third of loading and merging the segments.

**Wrong guesses.**

- One branch-free loop for the values cost 17 ns a value, more than the branching loop that it replaced. Three short loops cost about 7.
- The hardware needs about ten serial misses to detect a stream (100 ns a line over 8 lines, 26 over 64, 5 over 4,096). Loading each stream
  ahead gained nothing all the same (one process: top 1,783 us with, 1,696 without), and was removed. Loading the scattered group codes ahead gains 12%.
- Batches of 256, 512 and 2,048 entries differ by 5% (one process).
- The benchmark wrote `is_not_null(x)`, and the planner writes `not(is_null(x))`. A real query still evaluated 20,000 codes per task, 4% of the kernel.
  The profile of `bench peak --scale 0.003` showed it. The only other fixed cost of note there was finding blocks, 8%.

**Dense measures.** A copy of a column without NULLs would take 8 bytes a row per index, so a column with values in over an eighth of the rows is read in
place. `sum(duration_ms)` by campaign costs 0.09 against 0.14 in the general kernel, and by channel 0.75 against 0.92.

## Memory

| Change | Before | After |
|---|---|---|
| File position of each row: extents of variable-length integers instead of 4 bytes for each row of a run that is not contiguous | 3.46; stripe 3.58 | 0.77; 0.12 |
| Event type, page and category codes packed | 6.36 | 4.25 |
| Run index of the category: one-byte gaps | 1.51 | 0.85 |
| Run index of the event type: a sample decides on a bitmap, so funnel steps need no index | 0.55 | 0 |
| Bitmaps of `WHERE` literals only above 1 match in 80 rows, not 700; after about 100 category conditions | 0.9 and growing | 0.13 |
| Covering indexes of campaign and channel | 0 | 1.8; stripe 4.8 |

Both scan classes together now leave 14.2 bytes a row instead of 19.0 (`scripts/benchmark-scan 200 'mix.*'`).
Codes in long runs stay at 16 bits, because a stripe compares whole columns and vectors do that several times faster than packed words.

## Left

A top list costs 37 ns an entry: values 24%, searching times 18%, marks 15%, the sort 10%. Counting rows by page costs 1.3 ns a row even from
the CPU cache. On real machines the class was 13% of a query node's CPU after the first steps, so the remaining time went to memory.
Several conditions, several group columns and `FILTER` still take the general kernel, which therefore stays.
