# N207: `GROUP BY current_date` named an output column, and keys that simplify to a column merged

**Found by.** An independent model tester, clients and connectors, in the fix of N194.

**How it showed.** With `current_date::text` selected, the total row of `ROLLUP (current_date)` kept the value of `current_date + 1`.
`ROLLUP (x), +x` never gave NULL.

**Cause.** The cast's derived name is `current_date`. N194's check covered only constants.

**Fix.** In `GROUP BY`, such a keyword refers only to an explicit alias. A key that simplifies to another key fails with `0A000`.

**Test.** `StatementComparisonTest`.

**Cost.** A key beside its own redundant cast, as in `ROLLUP (d::date), d`, now fails with `0A000` too.

**Limit.** `ORDER BY current_date` still sorts by an output column that has this explicit alias.

**Retest** (independent model tester, query execution). The finder's five statements equal PostgreSQL or get 0A000. No-op casts of a key are
now refused too (N226). a tester's script, on another table, still differs in 15 of 5,000 statements.

**Closed** by [resolving before simplifying](../design/resolve-before-simplify.md).
