# The range index of reports

**Problem.** Reports are 60% of the peak's scans, and cost a full-size node 3.9 to 4.3 ms each. A [prototype](../studies/reports/README.md) had gained 7 times, and 11 times for top lists.

**Result on one node with enough memory: 2.3 and 2.6 ms, against 3.6 and 3.6 for 04129b54 in alternating runs, for 6 to 8 bytes a row. That is 1.4 to 1.6 times, so the prototype's gain is missed.**
The product's index is another design, for the reasons under [Why not the prototype](#why-not-the-prototype).
**On 30 real nodes a report's task CPU fell only from 134 to 118 ms**, because [the index budget](index-policy.md#a-full-budget) left most segments without the index.

## Method

All figures are task CPU time from `bench query-node` on a shared AMD EPYC with a load average of 25 to 100 on 32 cores. Equal runs differed by 10 to 20%, and each figure is one run.
In *paired* runs one process used the index only for ranges with an odd start, and ran only reports. Every run had the same digest of 200 answers as the others with its flags; with the default flags, that of 04129b54.

| ms a report | Share | Before | Paired: without; with | After |
|---|---|---|---|---|
| Top list | 15% | 11.5 | 11.0; 7.1 | 5.4 |
| One channel by page | 5% | 9.9 | 9.8; 6.6 | 4.8 |
| by event type | 5% | 9.7 | 9.5; 4.9 | 4.0 |
| by minute | 5% | 4.0 | 4.5; 3.8 | 3.4 |
| by region | 5% | 3.4 | 3.1; 2.2 | 2.3 |
| 1 to 5 campaigns by page | 16% | 2.3 | 2.3; 1.6 | 1.7 |
| by event type | 16% | 2.3 | 2.2; 1.2 | 1.3 |
| by minute | 16% | 1.4 | 1.3; 1.0 | 1.1 |
| by region | 16% | 1.3 | 1.2; 0.8 | 1.1 |
| **Mean** | | **4.3** (3.9 in another run) | **4.1; 2.7** | **2.4** |
| Shortest range over mean | | 0.38 | | 0.44 |

The paired run precedes the histogram below. In the last column the indexes had filled their budget, and the shapes by region had lost most of theirs.

## Design

A [covering index](../../docs/internals/aggregates.md#repeated-reports) lists a code's entries in key order. A scan clipped each entry, fetched its groups from the column, and matched its values.
The range index has the same entries in time order, with those results stored, so the entries that a range has whole are one copy. It depends on one segment and the shard's key ordinals, like the covering index.
Distinct keys are still counted at query time, by a sort by key. So it serves closed ranges, `IN` lists, late rows and any mix of indexed and other segments, with one path.

| Change | Gain by itself | Bytes a row |
|---|---|---|
| Entries in time order, with pairs of group and row count | Mean 4.3 to 3.7, in separate runs in which funnels took 17.2 and 18.6 | 0.25 for the top list; 0.6 to 1.9 for a channel's shape; 0.3 to 0.8 for a campaign's |
| A hot key's series ends at a pause. A whole run is clipped without the covering index, from a guess of its row. | Measured together, paired: 3.8 without the index, 2.8 with it | None |
| Time order: each row's entry by time, with checkpoints | Top list 8.7 to 7.1, where the paired control went from 10.4 to 11.0 | 1.1 |
| A histogram of packed pairs, less repeated keys | One channel by page 6.3 to 4.8 | None |

**The series.** A segment of a stripe held several stripes, an hour apart, as one series. Most ranges then cut all of its 14,000 entries.

**The time order.** About 10,000 sessions with a campaign are open at any time on a node, and each cost 200 to 350 ns to clip. A checkpoint and a pass over 16-bit entry numbers clip all of them.

**The histogram.** Adding a pair to its group, with a stamp for the key, took 1.65 ns in a microbenchmark, and 2.7 in some JVMs. In the product that shape took 6.3 ms in one run and 9.0 in the next.

| ns a pair, where 25%; 50% of the entries repeat a key | |
|---|---|
| Total and stamp of the group | 1.65; 1.65 |
| Both in one word | 1.5; 1.5 |
| A histogram for keys with one entry, and stamps for the others | 0.9; 1.4 |
| A histogram entry by entry, then a pass over repeated keys | 1.3; 1.8 |
| **One histogram loop over all pairs, then that pass** | **0.8; 1.1** |

## Why not the prototype

These are estimates; none was built in the product.

The prototype counts distinct keys in advance, so each layer depends on all earlier rows of its shard. Its gain assumed five layers that exist. A live shard gets a new segment every second, and rewrites each row about 20 times
in merges. Layers for fresh segments would take 5 to 7% of a core for each shape, as much as they save at 200 scans/s. Without them, a scan must correct every key that is active in the fresh rows,
which for ranges under 300 s is nearly every key. That left about 20% of today's cost to gain, for a key that names other segments.

| Also rejected | Why |
|---|---|
| Four recent groups for each key in one word, instead of the sort | 5.7 to 7.7 ns an entry in a microbenchmark, against 6.0 to 8.9 |
| A numbering of (key, group) for each shard, and a bitmap | An estimated 1.6 ms of a top list, but memory that cannot be evicted and grows with the history |
| A copy of the rows' times in entry order | The same cache misses as the time column |

## What stands in the way

The profile is flat. A report on a few campaigns takes 0.5 to 0.75 ms for the shortest range, in about 40 segments, and is 65% of the reports. Of a top list, 29% is the sort and count by key, at 11 ns an entry;
12% adds values, 10% builds the result, and 22% handles entries at the bounds. Of a channel's report, 27% clips the entries at the bounds.

Reports that nobody has asked before gain nothing. On `no-sessions` and `visitors`, the profile of the `tuning` and `combined` reports has no method of the kernel above 4%, and nothing was changed there.
A measure on a column with few NULLs gets no range index, because its copy would take 8 bytes a row.

## Without a budget

On real nodes reports were 19% of the samples, mostly without range indexes. With no budget, `bench query-node` splits their kernel as follows (one profile):

| Work | Share |
|---|---|
| Copying and counting the pages or event types of rows | 26% |
| Searching the times of cut entries | 13% |
| Selecting and adding values | 12% |
| Testing the marks of all entries | 10% |
| Block lookups and the index policy | 9% |
| The sort by key; counting entries of one group | 5%; 4% |

Only the marks had a cheap fix: a segment inside the range skips them, and two marks decide most other entries. By these shares that saves at most 7%; it was not timed by itself.
Outside the kernel, `PathSelector` looked up every block of every scan to rule out streaming, which was 1.1% of a real node's samples. It now stops at the shard's row count.
**So the reports are not much cheaper.** The rest needs memory for stored results, at [0.1 to 0.3 ms a scan for 100 MiB](index-policy.md#what-a-byte-buys), or the prototype's layers.

## Tests

`RangeIndexDifferentialTest` repeats nine shapes until their indexes exist, and compares with plain loops after late rows, deletions, merges, schema changes, evictions and a new numbering of the keys.
With the numbering removed from the index's key, it fails with a wrong answer. `CoveringKernelTest` adds hot keys, groups by key, extremes and values of over 32 bits.

Its check that each index was built found a bug of the policy: a record with one component has that component's hash, so the time order inherited the retry delay of its range index.
