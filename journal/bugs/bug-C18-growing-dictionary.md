# C18: a dictionary grows during a scan

**Found by.** Independent model tester, query execution.

**How it showed.** `GROUP BY` failed with `XX000` while new values arrived. With a thread held in a debugger, `IN ('a', 'm')` missed the rows of `m`.

**Cause.** `CoveringScan` read the code limit twice and sized its arrays by the first value. `CodeFilters` trusted codes that were computed before
another query had loaded the segment and cached a bitmap.

**Fix.** The limit is read once for each operation. The codes are computed again after the bitmap is found, when all values of the segment have codes.

**Test.** `GrowingDictionaryTest.matchesAValueThatGetsItsCodeWhileTheConditionBinds` and `drainsGroupsWhileTheirLimitGrows`, both deterministic.

**Cost.** One volatile read a segment.

The other readers of a code or ordinal limit (`RunIndex`, `CoveringIndexBuilder`, `AggregateKernel`, `DistinctKeyCount`, `GroupDimension`, the funnel
kernel) were audited: each reads it after it has acquired the block whose codes it indexes.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of C18.
