# Id lookups after a restart, and inequality joins in key order

## Lookups

`lookup_order` and `lookup_held_out_4` were 17 and 49 times as costly after a restart ([cost-of-the-merge.md](cost-of-the-merge.md)).
A cached column does replace the files' secondary index, by design: it gets a value index of its own. That index was never built after a restart.
The disk cache restores the column's blocks, which have no codes, but its dictionary is then empty instead of full, so `Condition.hasFewCodes` was true.
A condition now stops expecting few codes once it has read a block without codes. The same test guards token indexes, which were not measured.
`RestoredValueIndexTest` fails without the change.

## Joins

If a slice has over six pairs of equal keys for each outer row, `JoinRanges` sorts each key's inner rows and applies the inequalities of integer-backed operands by binary search.
The remaining pairs are still tested. An inner operand with a NULL in the slice is not searched. `OrderedPathTest` compares 240 generated joins with the generic engine.

## Measurements

`bench peers --scale 0.0003 --cores 2 --memory 6GiB --no-cold --nodes blob=1 --peers`, 6 million rows, 6 to 15 s of warm-up. Core-ms a query, with JIT compilation in parentheses.
**One or two runs each, at load averages up to 120.** No peer ran, so neither speedups nor answers were compared with DuckDB.

| Shape | Old | New |
|---|---|---|
| `reference`, `lookup_order` after a restart | 57.7 (18.6) | 25.6 (12.0) |
| `reference`, `lookup_held_out_4` after a restart | 77.8 (13.2) | 19.6 (11.2) |
| `no-sessions`, first touch | 310 (67), 324 (92) | 390 (71), 397 (178) |
| `no-sessions`, last touch | 207 (33), 165 (11) | 165 (61), 144 (37) |
| `no-sessions`, retention (no change expected) | 190 (62) | 175 (62) |

**A gain of the binary search is not established.** Measure it alternately on a quiet machine at `--scale 0.001`, and remove it if it has none.

## Next steps

- Attribution still builds and sorts all pairs within the interval. Under `row_number() = 1`, partitioned by outer columns and ordered by the searched column, only the ties at one end of each range are needed.
- Retention still reads every row; `GROUP BY key, day` needs only the first row of a run in each day. Not started.
- Restore the full state of a dictionary from checkpoints. Other callers of `isFull` and `isSmall` still see an empty dictionary, and each lookup reads one column block before it uses value indexes.
- Not run: all tests of `scan`, the integration tests, and ten repetitions of the new tests.

## Changelog lines

- Lookups by an id other than the bucket key use an index again after a restart with a warm disk cache.
- Joins on the bucket key find time ranges by binary search.
