# N62: expressions over keys of grouping sets differed

- **Found by:** independent model tester, clients, in the fixes of C17 and A19.
- **How it showed:** `NOT (c > 5)` with the sets `(c > 5, c)` was NULL. `coalesce(current_date::text, 'total')` labelled a rollup's total with the date. `floor(random() * 3) IN (0, 1, 2, c)` was sometimes false.
- **Cause:** PostgreSQL simplifies the negation before it matches keys. Constant folding hid the constant key. An `IN` list with a column evaluates its operand for each candidate.
- **Fix:** All three fail with `0A000`.
- **Test:** `StatementComparisonTest`.
- **Cost:** Such a key or operand must be computed in a subquery.

**Retest** (independent model tester, clients and connectors). Negated keys were refused as intended, but a rollup with current_date as a key and
inside an aggregate is now refused needlessly (N102).
