# N226: `IN` took subqueries, `count(*)` and outer columns for columns

**Found by.** An independent model tester, retest of the query fixes, in the fixes of N209 and N207.

**How it showed.** `n IN ('2.5', (SELECT max(amount) ...))` failed with `22P02`, and a list with an outer column gave another result than
PostgreSQL.

**Cause.** N209's fix counted every column reference. PostgreSQL separates only the candidates that read a column of their own query.

**Fix.** So does the binder.

**Test.** `StatementComparisonTest`.

**Cost.** None.

**Retest** (independent model tester, scans and memory). On 5e9c6bc7 the finder's statements 1 to 3 equal PostgreSQL, and 2,565 generated IN
lists have no regression against 978b5145 (110 repaired). Statement 4 is still 0A000. 78 new scope cases found N230 (aggregates and windows
as candidates).
