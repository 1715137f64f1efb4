# N970: reading many wide tables ended a query node

- **Found by:** an independent model tester of the fixes for [N956](bug-N956-index-entries-heap.md) and N957.
- **How it showed:** `SELECT *` on 280 tables of 1,500 columns, with one or two rows each, ended a node of 4 GiB with `OutOfMemoryError`. `query/columns_in_use` also exceeded the length limit of a property.
- **Cause:** Each column that was read kept about 1.7 KB of heap, for its codec and its cache entries, with no bound. The manifest listed the columns of every table without charging them, or the fixed part of a dictionary's JSON.
- **Fix:** Every second, `ColumnHeapLimit` keeps the most recently queried tables that fit a sixth of the heap. Each other table starts an empty generation of codecs, as after a deletion, so its column blocks and all its indexes go together, and running scans keep their generation.
  The manifest omits whole tables beyond its budget. The property holds at most 40,000 ids. No format changed.
- **Not chosen:** Removing the whole `TableCache`, as for unused tables, is safe only while no scan runs.
- **Tests:** `ColumnHeapTest`, `StoredColumnUsageTest`. On real processes, the finder's script completes all three passes with right rows. With every table dropped about every 4 s in a patched build, 5,174 concurrent answers equaled DuckDB's.
- **Cost:** Each GiB of heap keeps about 90,000 columns of one segment, or 350,000 column blocks. A single table beyond that is loaded again and again, and a scan that outlives its generation loads its columns one at a time. Omitted tables start cold.
- **Limit:** The bound is checked once a second, and does not count the short-lived segments of lookups.

**Retest** (independent model tester, cache limits). At least 553 concurrent answers equaled DuckDB's while tables were dropped, as did about 6,000 on wide tables. It found N1035 and N1036. Restarts and the bound of `query/columns_in_use` were only read.
