# N622: evicted derived columns stayed in the heap, which ended a query node

- **Found by:** an independent model tester, memory limits.
- **How it showed:** A node of 4 GiB exited with `OutOfMemoryError` after reading 280 map keys of a million characters. Fourteen variants of one join to a table of 3,000 rows left 150 KB in the heap for each statement.
- **Cause:** `DerivedColumns` bounds its cache at 4 MiB, but keeps a derivation while its `Column` is reachable, for running queries. `ColumnUsage` held every scanned column for about 17 minutes. After an eviction or a refused admission, each statement created a new column for the same derivation.
- **Fix:** The cache marks a column that it evicts, refuses or expires. `ColumnUsage` never reports such a column as in use, and removes it in the next maintenance round, within a second.
- **Other holders:** Codecs, block names and `UsageTracker` keep field ids or hashes, and reused aggregates are named before their expressions become columns. A shard's `warmColumns` is a copy of the columns in use, which each round replaces.
- **Not changed:** Map keys have no size limit of their own. A long one counts against the same 4 MiB.
- **Test:** `DerivedColumnTest.releasesEvictedColumnsThatQueriesHaveScanned`.
- **Cost:** None. An evicted column is also no longer prefetched, which no query could have used.

**Retest** (independent model tester, memory). 6,000 joins equaled a model, with at most 302 derived columns. The same tester found N750.
