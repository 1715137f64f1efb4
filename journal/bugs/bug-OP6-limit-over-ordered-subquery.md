# OP6: a scalar subquery failed for a row past an outer `LIMIT`

- **Found by:** an independent model tester, as a remainder of N119.
- **How it showed:** `SELECT * FROM (SELECT x, (SELECT ...) FROM t ORDER BY x) s LIMIT 1` failed with `21000`.
- **Cause:** The row count check was postponed only past the limit of its own query level.
- **Fix:** `SubqueryChecks` moves a limit through projections, and merges it into an inner sort that has the same leading order.
- **Test:** `SubqueryLimitTest`.
- **Cost:** None. Other errors within the subquery remain N119.

**Retest** (independent model tester, sources, console and access). 500 generated statements equalled DuckDB.
