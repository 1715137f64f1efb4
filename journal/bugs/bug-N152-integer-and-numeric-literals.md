# N152: `x / 10.` was taken for an earlier `x / 10`

- **Found by:** independent model tester, SQL.
- **How it showed:** `SELECT sum(n) / 10 ... ORDER BY sum(n) / 10.` sorted by the truncated quotient, and `GROUP BY n / 10, n / 10e0` merged groups.
- **Cause:** Repeated terms and subqueries are matched by syntax, and Calcite compares only the values of numbers.
- **Fix:** The match also compares whether each number is written as an integer.
- **Test:** `StatementComparisonTest`, which also covers `DISTINCT` and the forms of `BETWEEN`.
- **Cost:** None.

**Retest** (independent model tester, query execution). About 500 pairs of nearly equal terms in select lists, GROUP BY, ORDER BY and subqueries
matched PostgreSQL 15.
