# N182: `LIMIT 0` evaluates the rows before `OFFSET`

**Found by.** An independent model tester, query execution, in the fix of N119.

**How it showed.** A scalar subquery raised `21000`, where PostgreSQL returns no row.

**Cause.** The postponed check sorted `OFFSET` plus 0 rows.

**Fix.** It is not postponed at a limit of 0.

**Test.** `StatementComparisonTest`.

**Cost.** None.

**Retest** (independent model tester, query execution). The original statement returns no row, and about 300 variants of LIMIT and OFFSET matched
PostgreSQL, except for the known rest of N119.
