# N135: the state of compiled expressions ends a query node

**Found by.** An independent model tester, load and memory.

**How it showed.** 300 concurrent scans with four text functions over 50,000 URLs, one `CASE` with 200 of them, or 88 idle cursors with 300 constants each caused `OutOfMemoryError` on a 4 GiB node.

**Cause.** Each function of a text column cached up to 16 MiB of results, and each constant kept a vector of 32 KB. Nothing reserved them.

**Fix.** The cached results of all plans share a sixteenth of the heap (`ResultCacheBudget`); past it, a function discards them after each batch. A constant refers weakly to its vector, and a projection reserves its constant columns.

**Test.** `ExpressionStateTest`, `StatementMemoryTest.reservesColumnsOfConstants`. The tester's statements now finish, time out or get `53000`.

**Cost.** Past the budget, text functions run again for each batch. On a busy machine, in two runs each, a list of 10,000 pairs took 35 to 37 s instead of 26 to 29 s, and a `CASE` of 2,000 branches 7.0 s instead of 6.4 s.

**Retest** (independent model tester, query execution). Sixty concurrent scans with a dozen text functions matched PostgreSQL 15 and left no memory
reserved, but a large constant array in a UNION ALL branch now timed out (N180).
