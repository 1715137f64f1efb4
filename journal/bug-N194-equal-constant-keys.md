# N194: two spellings of one constant become one grouping key

**Found by.** An independent model tester, query execution and import, in the fix of N181.

**How it showed.** With `GROUP BY ROLLUP (current_date), now()::date`, the rollup key was never NULL.

**Cause.** Keys are matched after constant folding.

**Fix.** The statement fails with `0A000`.

**Test.** `StatementComparisonTest`.

**Cost.** None.
