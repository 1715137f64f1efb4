# C17: constant and subquery group keys were mismatched

- **Found by:** independent model tester, SQL and query execution.
- **How it showed:** `SELECT true ... ROLLUP (1, 2)` had no grand total, `lag(x, 1)` beside the key `1` was NULL, and a subquery repeated in GROUP BY failed.
- **Cause:** Any constant equal to a key became that key, even the absent HAVING clause. Each mention of a subquery had its own placeholders.
- **Fix:** Only a whole select item or sort term names a constant key. Subqueries of keys, and of sort terms, are matched by syntax.
- **Test:** `StatementComparisonTest`.
- **Cost:** None.
- **Failures and limits:** PostgreSQL 15 does not sort by a constant key that a grouping set made NULL. LogLake does, so the tests sort in an outer query.
- **Second fix:** In grouping sets over both `1 = day` and `day`, the select item `day = 1` was taken for the first key, because binding normalizes both. PostgreSQL computes it from `day`. With several grouping sets, a boolean key that is written in two ways now fails with `0A000`.

**Retest** (independent model tester, clients and connectors). Constant and subquery keys in ROLLUP and CUBE equalled PostgreSQL 15, but the negation
of a boolean key and an expression over a constant key did not (N62).
