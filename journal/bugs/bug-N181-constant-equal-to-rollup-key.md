# N181: a constant with the value of a rollup key becomes NULL

**Found by.** An independent model tester, query execution, in the fix of N153.

**How it showed.** `SELECT now()::date ... GROUP BY ROLLUP (current_date)` had NULL in the total row, where PostgreSQL has the date.

**Cause.** Keys are matched after constant folding.

**Fix.** The statement fails with `0A000`.

**Test.** `StatementComparisonTest`.

**Cost.** None.

**Retest** (independent model tester, query execution). The original statements fail with 0A000; among about 550 variants, only a plain key with a
rollup key's value gave other rows than PostgreSQL (N194).
