# N194: two spellings of one constant become one grouping key

**Found by.** An independent model tester, query execution and import, in the fix of N181.

**How it showed.** With `GROUP BY ROLLUP (current_date), now()::date`, the rollup key was never NULL.

**Cause.** Keys are matched after constant folding.

**Fix.** The statement fails with `0A000`.

**Test.** `StatementComparisonTest`.

**Cost.** None.

**Retest** (independent model tester, clients and connectors). The original statement fails with 0A000. Of 5,000 generated grouping sets
compared with PostgreSQL 15, 3,584 were equal, 689 refused, 620 invalid in PostgreSQL and 107 different, mostly keys such as +x that
simplify to another key, and current_date taken for an output name (N207).
