# C13: aggregates of one query broke ties differently

- **Found by:** independent model tester, SQL and query execution.
- **How it showed:** A ROLLUP's groups summed to 599,695 and its total was 598,512.
- **Cause:** Grouping sets and DISTINCT aggregates evaluated their input once each.
- **Fix:** That of [A15](../design/repeated-relations.md). A review of the other rewrites found more copies: a volatile aggregate operand ran once per grouping set, `= ANY (ARRAY[...])` and built-in SQL functions repeated a volatile operand (now `0A000`), and a volatile expression of a scalar subquery moved to the outer rows.
- **Test:** `QueryFormTest.breaksTiesAlikeForAllGroupingSets`, which reverses every other scan; `StatementComparisonTest`.
- **Cost:** A window with several readers also sorts by its other used columns.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of C13.
