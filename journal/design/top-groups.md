# Top lists over millions of groups

**Problem.** Reports with three dimensions and `ORDER BY count DESC LIMIT n` cost 2 to 11 core-seconds on 30 million rows, up to three times the best peer. Profiles showed
decoding, hashing, partitioning and merging of partial rows ahead of the scan, and one such query exhausted its memory at peak.

**Method.** Core-milliseconds of the query node without its JIT threads, as the mean of a shape's six `bench peers` queries. Each figure is one run on a shared machine, on which
an unchanged query varied by a factor of 1.6. Answers were compared with those of `9322ea8`. [combined-reports.md](combined-reports.md) has the results against the peers.

**Roofline.** Two passes of about 8 ns a selected row and 10 ms for the conditions: 65 ms for 2.8 million rows. We measure 200 to 320 ms with three or four passes.

## Options

Only the last two were built; the others were rejected by calculation.

| Option | Assessment |
|---|---|
| Merge the threads of a node by codes, and decode only candidates | About 70 ns a row, and the memory still grows with the groups |
| Guess the candidates from a sample | The 50th group has about 135 users, or 8 in a sample of 1/16, so it misses winners |
| One sketch for all nodes | 65,536 counters hold 114 rows each, against that signal of 135. Larger ones cost too much network, and need a hash of values instead of codes. |
| Counters per thread that absorb the first rows of every group, then a second scan | Chosen. It is a filter before the ordinary grouping, and its error adds to the bounds that tasks already returned. |
| Distinct counts in a later scan, for the winners | Chosen. They already took a scan of their own, so small queries gain no scan. |

## Results

| Change | Shape | reference | no-sessions | visitors |
|---|---|---|---|---|
| Deferred calls alone (few groups) | combined_15 | 2,043 to 507 | 1,777 to 435 | |
| Counters alone (no deferred call) | combined_17 | | | 3,471 to 734 |
| | top_items | | 415 to 123 | |
| Both | combined_6 | 2,917 to 419 | 4,843 to 200 | 10,971 to 583 |
| | combined_9 | 3,574 to 166 | 2,009 to 267 | 4,503 to 205 |

These include the faster scans of the same hour, which gave other shapes 1.0x to 1.4x. Ranking by sums came later, and was measured alone on 11 million rows of `no-sessions`, grouped by product:

| Order | Before | After |
|---|---|---|
| `sum(price) DESC NULLS LAST`, also by city | 4,258 | 182 |
| `sum(CASE ... ELSE 0 END) DESC` | 2,794 | 190 |
| `sum(dwell_seconds) DESC` | 2,206 | 308 |

## Wrong guesses

- 256 bounds a task cannot separate 720 hours of one campaign, whose counts differ by chance alone. The fallback to all groups cost 7 s. Tasks without rows now return four times as many bounds,
  and the limit doubles instead of quadrupling and stops at half of the scan: a group cannot fill a late limit. Together that took `visitors` combined_6 from 1,203 to 583.
- Extrapolating an early n-th count mistakes one user's burst for a heavy group, so the count must first have doubled. That did not help the shape that prompted it, `no-sessions` combined_10.
  Its last row counts 10 to 55, and it costs about 290 against 319 before. Sizing the first candidate list by the slack of the bounds did not measurably help it either.
- Several `DISTINCT` calls made one node read each hot bucket whole, because stripes did not support the `UNION ALL` of their partial plan. Each branch now has a stage.

## Left

- A top-N by a distinct count of a column other than the bucket key exchanges all pairs.
- For a distinct count of the key with one dimension, the stripes of hot buckets still list all their groups.
- Nothing here was measured on a cluster with hot buckets; tests check its results there.
