# N770, N771: joining a subquery above a limit loses pruning and stores wide rows

**Found by.** An independent model tester of the second fix for [N119](bug-N119-subquery-past-limit.md), fd631468.

**How it showed.**

- N770: a lookup with `ORDER BY`, `LIMIT 20` and a correlated subquery with a cast scanned 800,009 rows instead of 18. Another key's non-numeric text then failed it with `22P02`.
- N771: with `query.max_memory=48MiB`, a result of 30 KB over rows of 64 KB failed with `53200`.

**Cause.** The new sort between the outer filter and the join stopped the key from reaching the subquery's scan. Its stored rows were bounded by count, and could not spill.

**Fix.** fd631468 was reverted, because these statements are more common than N119's. Another attempt must derive predicates through the sort, and let the stored rows spill.

**Test.** `StatementComparisonTest.evaluatesTheSubqueryOfALimitedLookupOnlyForItsKey` for N770. `LimitedSubqueryMemoryTest` for N771; it fails with `53200` if fd631468 is applied again.

**Cost.** N119's remainder is open again.
