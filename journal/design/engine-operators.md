# Engine operators: hashing, memory and checking

**Problem.** Queries that no scan kernel matches run in the generic engine. They must be exact, stay within a node's
memory, and cost at most twice the CPU of DuckDB or ClickHouse. The first `bench peers` run (20 million rows, 4 cores)
put three of eleven shapes beyond that against DuckDB sorted by user: GROUP BY item (1.80 core-seconds a query against
0.55), GROUP BY url (1.12 against 0.44) and distinct items (1.08 against 0.38).

All figures here come from a 32-core machine with a load average of 30 to 100, where repeats differ by up to 1.5x.
They are CPU time of a warm query node, in ms a query, or ns a row in a single-threaded loop.

## Grouping

Each key column becomes one long (text is interned, once per dictionary entry). Small key ranges index an array; other
keys go to a linear-probing table whose slots hold hash bits and a group id.

| Change | Measured | Kept |
|---|---|---|
| Hash each run of equal keys once, and do not decode columns that only the filter reads (made together with a fixed heap size) | Distinct sessions 185 to 104; window per user 899 to 613 | Yes |
| Past 16,384 groups, send new keys to 64 cache-sized partitions | No gain end to end at first: the misses of the first table were mispredicted branches, 29% of the time | Yes, with the next |
| Probe the first slot of 256 rows without a branch | 10,000 keys: 11 to 7 ns. Zipf over 10 million: 47 to 32 ns | Yes |
| Both, against one large table with the same probe | 1.5 million uniform keys: 119 to 61 ns. Zipf: 64 to 40 ns. **60,000 keys: 15 to 31 ns, a loss** | Yes: the loss is small in absolute terms |
| Partition from 2,048 groups, or from 65,536 | 10,000 keys: 35 ns in place of 9. 1.5 million keys: 74 ns in place of 61 | No |
| A worker skips a combine that a 1/64 hash sample says would not halve the rows | GROUP BY item about 1,090 to 830, with the branch-free probe in the same run | Yes |
| A bitmap for distinct integers within a range of 2^26 | Distinct items 496 to 241 | Yes |

Text keys are not partitioned: that would copy and hash the bytes twice more. This was not measured.
GROUP BY item is still the worst shape, at about 600. Its profile is flat: a quarter in table probes, a fifth in
copies and partition hashing, a sixth in the scan.

## The collector

A fifth of the samples were garbage collection with only 50 to 100 MB live. Two causes:

- G1 shrank the heap at each remark and faulted it back in. A fixed heap size took GROUP BY item's collector time from 309 to 121.
- Its adaptive marking threshold fell to zero, so every array above half a region started a marking cycle with a pause of
  20 to 40 ms. `-XX:-G1UseAdaptiveIHOP` took the collector time of a large result from 48 to 2, and of GROUP BY item from 48 to 20.

## Other findings

- `nulls != null && nulls[i] ? 0 : 1` compiles to a branch, and `nulls[i] ? 1 : 0` does not. Hot loops exist in both forms for that reason.
- A regular expression shared between threads spent most of its time in RE2/J's pool of matching state: 6,860 against 1,100 with one
  compiled pattern per evaluator.
- Exact sums use a 64-bit accumulator and move it to a BigDecimal on overflow. That is as exact as 128 bits, with half the memory a group.

## Memory

Local disks belong to the cache, and the rows of a scan are already there. So an operator over a scan that exceeds its
share of memory rereads them in 4, 16 or 64 hash passes and writes no spill file. Operators over an exchange cannot reread
their input and fail with `53200`. So does a GROUP BY whose partial results alone exceed the limit: all 20 million URLs
on a node with a 1.3 GB heap.

A DISTINCT on a column other than the bucket key gets its own branch of a UNION ALL in the partial plan. Making all such
columns group columns of one aggregation would multiply their cardinalities, and would stop distinct users from being summed.

## Checking

- `PostgresSemanticsTest` holds results recorded from PostgreSQL 18. The first comparison differed in 18 of about 140 cases: error codes,
  missing functions and syntax, and one last digit of `cbrt`. No other value was wrong.
- `DifferentialTest` found one wrong answer: a FULL JOIN with a WHERE clause on its left side kept unmatched right rows, because the
  planner pushed the filter down without turning the join into a LEFT JOIN. The generator then gained randomly nested operators.
  Its funnel reference is a chain of ASOF joins, which shares no logic with the engine or the kernels.
