# One aggregate path for any groups and measures

**Problem.** The kernel took coded columns, time bins and integer sums, and left everything else to the generic engine. On the 16 varied campaign shapes the geometric mean
over the best peer was 2.3x on `reference`, 0.86x on `no-sessions` and 0.78x on `visitors`.

**Method.** Figures are core-milliseconds of the query node without its JIT threads, for 30 million rows, from one query of `bench peers --print-sql` per shape. The machine ran at a load
of 30 to 140 on 32 cores, and an unchanged query read between 11 and 19 ms, so smaller differences than that mean nothing. Filters and column layouts changed in the same hour;
a row names only shapes whose profile showed the code in question.

**Roofline.** A range needs about 5 ns: list, gather, look up, count, and note its key. A row of a flat column needs about 2 ns. We measure 15 to 20 ns and 7 to 10 ns.

## Design

| Question | Options | Decision |
|---|---|---|
| Group ids | Codes as ids, or dense ids behind an array | Dense ids cost about 0.6 ns a row more. They let the engine's accumulators run unchanged, keep arrays small under a selective filter, and merge segments with and without codes. |
| Expressions with new literals | Evaluate every dictionary entry, or on first sight | On first sight: it also serves numbers without codes, and never evaluates a value that the query does not select. |
| Several `FILTER` clauses | Test each row in one pass, or list each clause's rows | List them. Conversions are 1 to 3% of the rows. The single pass was not built; it would save an estimated quarter where a clause keeps most rows. |
| Distinct counts of other columns | A set per group as a mergeable state, or rows of pairs | Rows, which partition by value and spill. The state was not built: one large set cannot spill. |

## Steps

| Change | Shape | Before | After |
|---|---|---|---|
| `CASE` as `FILTER`, any groups and measures, ranges as (run, offset, length) | no-sessions distinct_case | 2,740 | 608 |
| Rows listed from a bitmap, together with flat columns and SIMD conditions | the same | 608 | 316 |
| SIMD compression lists the rows | the same, share of listing | 18% | 10% |
| Ranges as masks of one word, so runs of 2.7 rows stay whole and their 16-byte records are not read | visitors join; double_sum | 415; 322 | 221; 177 |
| The same, with text keys of partial rows hashed in batches that prefetch | visitors top | 1,396 | 891 |
| Codes above 2^20 hashed instead of indexing a 32 MB array, and `DISTINCT` branches run over several shards at once | visitors sessions | 482 | 340 |
| Top-N bounds through 65,536 hashed counters, together with flat columns | no-sessions top_items | 1,170 | 830 |
| Pairs deduplicated in 64 partitions, in the scan and in the merge | reference distinct_items | 389 | 230 |
| Sums of a range in registers | no-sessions `sum(dwell_seconds)` | 372 | 130 |
| `count(x)` as a filter | `count(city)` | 215 | 44 |
| A quotient evaluated once per combination | `avg(dwell_seconds / 1000.0)` | 9,290 | 585 |
| One row a range for functions that ignore duplicates | `approx_count_distinct(buyer_id)` | 812 | 73 |
| Calendar expressions evaluated once per quarter of an hour (after the run below) | reference, all rows by local date in a new zone, before its derived column | 790 | 350 |

With the faster conditions and columns of the same hour, one run of `bench peers --queries tuning --shapes 'campaign_.*' --warmup 45s` at `590b080` gave 3.6x, 2.8x and 4.8x, against peer costs
recorded at a lower load. That misses the target of 5x. Under 1x were distinct items (0.66x and 0.75x), URL paths on `visitors` (0.94x) and local dates (0.93x, and 0.09x on `reference`).

**Wrong guesses.**

- A branch-free gather from a column with constant and mixed runs took 5 ns a row, not 2. Flat columns removed it.
- Counting combinations for every `NUMERIC` expression made `sum(price * 3)` cost 300 instead of 112, because prices rarely repeat. It is kept for division and transcendental functions.
- Reading the time of every row instead of an index of bins made minutes 3.2 times as costly. Cutting ranges by binary search leaves 1.7 times, without the index.
- One hash table of (group, item) pairs was slower than the engine's partitioned aggregation that it replaced: 70 ns a row in cache misses.

## The covering index stays

| | Covering index | General path |
|---|---|---|
| Reference campaign mix, ns a row (`scripts/benchmark-scan`, with and without `scan.adaptive_indexes`) | 0.12 | 0.60 |
| no-sessions plain, top, url_path, join | 19, 143, 54, 76 | 57, 235, 83, 130 |

With the index, three side-by-side runs of that mix gave 0.114, 0.109 and 0.115 ns a row at `48cf409`, and 0.123, 0.130 and 0.115 now.
In a stripe, one run each gave 0.236 against 0.211 for the weighted shapes, and 0.284 against 0.359 for the drawn mix; only the new build ran under a profiler. Setting up a task costs 10 to 45 us more.
The former kernel ran that mix without indexes in 0.46 ns a row, side by side, so a reference report costs 1.3 times as much until its third use.

## Left

- Millions of groups and distinct items take a cache miss or two per row and stage. Number codes or a segment's rows sorted by item would avoid them.
- Partial rows of a text group decode and hash the text, although the threads of a node share its codes.
- A top-N by `sum(CASE ... ELSE 0 END)` orders by an expression of several calls, so it does not prune groups before the exchange.
