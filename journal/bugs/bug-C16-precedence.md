# C16: joins, operators and clauses were grouped wrongly

- **Found by:** independent model tester, SQL and query execution.
- **How it showed:** `a, generate_series(1, 3) d RIGHT JOIN b` summed 30 for 70. `a IS DISTINCT FROM b = c` and `(... LIMIT 10) OFFSET 3` gave other values.
- **Cause:** The grammar is Calcite's, which nests a comma like a join and has its own precedence. The correction for commas skipped lateral inputs.
- **Fix:** `FromBinder` treats every comma as the loosest operator, `OperatorChain` has PostgreSQL's precedence, and clauses after parentheses merge into the query.
- **Test:** `StatementComparisonTest`, `OperatorChainComparisonTest`.
- **Cost:** A second `LIMIT` or `ORDER BY` after parentheses is a syntax error, and `ON` cannot name a table before a comma, as in PostgreSQL.
- **Failures and limits:** The first `OperatorChain` gave INTERSECT the precedence of UNION, because the grammar builds set operations with the same call. `PostgresConformanceTest` caught it.

**Retest** (independent model tester, clients and connectors). Comma joins with row sources and FULL, RIGHT or NATURAL joins, mixed operators, and
clauses after nested parentheses equalled PostgreSQL 15.
