# N1036: a table beyond the heap limit of cached columns loses its cache while it is scanned (open)

**Found by.** An independent model tester of the fix of [N970](bug-N970-heap-of-cached-columns.md), whose cost it is.

**How it showed.** On a node of 4 GiB, a sum over 1,000 columns in 456 segments took 14.0, 0.9 and 0.7 s on 6c826c46. It now took 43 s, and its repetition over 60 s. With 750 columns it took 7.1, 0.5 and 0.5 s.
The tester set `cache.segment_rows=280`. With defaults, it takes about 60 columns of 6,500 segments on such a node (calculated).

**Cause.** `ColumnHeapLimit` drops a whole table, even one with a running scan. That scan keeps its generation, so it cannot use the columns that are loaded into the next one.

**Why the limit stays.** Without it, the node ends with `OutOfMemoryError`. A larger limit would only move the threshold.

**Fix left to try.** Drop a table's least requested blocks instead of all of them. It concerns speed alone, and has no test.
