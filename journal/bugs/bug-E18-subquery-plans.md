# E18: small subqueries took quadratic time or failed

- **Found by:** independent model tester, SQL and query execution.
- **How it showed:** LATERAL for 9 rows, `(a, b) NOT IN` and a correlated `jsonb_each_text` gave no answer in 30 s. Eight `EXISTS` failed with `54000`, and a subquery over `WITH ... LIMIT` did not prune.
- **Cause:** WHERE did not reach a subquery's copy of its outer rows; the test for unknown comparisons and maps had no join key; each subquery copied the earlier ones; any `WITH ... LIMIT` kept scalar subqueries from running first.
- **Fix:** `LateralDomains` filters each copy. Only rows with a NULL field are compared with all others. Maps are join keys. A large copy is replaced by a smaller superset. `CommonTables` stores a `WITH` query of up to 1,000 rows for all its readers.
- **Test:** `SubqueryCostTest`, `LateralDomainsTest`, `StatementComparisonTest`.
- **Cost:** None measured.
- **Failures and limits:** `NOT IN` over rows stays quadratic in the rows that have a NULL field. A WHERE condition that has a subquery does not restrict a LATERAL input. Of 4,000 generated queries, 2 with correlated subqueries on three nested levels still reach the limit of 2,000 operators.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of E18.
