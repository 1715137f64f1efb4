# N119: a scalar subquery failed for rows past `LIMIT`

- **Found by:** a lead of an independent model tester, which the developer confirmed against PostgreSQL 15.
- **How it showed:** `SELECT (SELECT ...) FROM t ORDER BY x LIMIT 1` failed with `21000` because of a row that the limit drops.
- **Cause:** The row count of a subquery was checked below the sort. PostgreSQL evaluates such subqueries above it.
- **Fix:** `PlanBuilder` moves the check above the limit, unless the value is a sort key. Rows that `OFFSET` skips are checked, as in PostgreSQL.
- **Test:** `StatementComparisonTest`.
- **Cost:** The sort carries the row count too.
- **Open:** The subquery itself is a join below the sort, so another error within it, such as a division by zero, still fails the statement. Joining above a limit of up to 1,000 rows (fd631468) fixed that, but caused [N770 and N771](bug-N770-subquery-above-a-limit.md), and was reverted. Expected failure: `StatementComparisonTest.raisesNoErrorWithinTheSubqueryOfARowPastTheLimit`.

**Retest** (independent model tester, query execution). About 600 statements with scalar subqueries under LIMIT and OFFSET returned no wrong row, but
LIMIT 0 with an OFFSET now failed (N182).
