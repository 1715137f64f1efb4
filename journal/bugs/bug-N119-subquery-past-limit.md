# N119: a scalar subquery failed for rows past `LIMIT`

- **Found by:** a lead of an independent model tester, which the developer confirmed against PostgreSQL 15.
- **How it showed:** `SELECT (SELECT ...) FROM t ORDER BY x LIMIT 1` failed with `21000` because of a row that the limit drops.
- **Cause:** The row count of a subquery was checked below the sort. PostgreSQL evaluates such subqueries above it.
- **Fix:** `PlanBuilder` moves the check above the limit, unless the value is a sort key. Rows that `OFFSET` skips are checked, as in PostgreSQL.
- **Test:** `StatementComparisonTest`.
- **Cost:** The sort carries the row count too.
- **Other errors in the subquery**, such as a division by zero, came from its join below the sort. If a correlated subquery has a call that fails for ordinary values,
  `SelectBinder` now limits the rows first, joins the subquery and sorts again. Cost: the second sort, and the limited rows in the coordinator's memory.
  Tests: `raisesNoErrorWithinTheSubqueryOfARowPastTheLimit`, `limitsTheRowsOfASubqueryThatCanFail`.
- **Open:** The stored rows cannot spill, so the rewrite stops at 1,000 rows of `OFFSET` and `LIMIT`; past that it could turn an answer into `53200`. It also needs an `ORDER BY`
  without a subquery in the same `SELECT`, and rows that depend on no outer query. Expected failure: `StatementComparisonTest.raisesNoErrorWithinTheSubqueryOfARowPastALargeLimit`.

**Retest** (independent model tester, query execution). About 600 statements with scalar subqueries under LIMIT and OFFSET returned no wrong row, but
LIMIT 0 with an OFFSET now failed (N182).
