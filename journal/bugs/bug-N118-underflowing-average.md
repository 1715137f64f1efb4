# N118: an average that rounds to zero failed

- **Found by:** a lead of an independent model tester, which the developer confirmed against PostgreSQL 15.
- **How it showed:** `avg` of `5e-324`, 0 and 0 failed with `22003`; PostgreSQL returns 0.
- **Cause:** The average used the operator `/`, which reports an underflow.
- **Fix:** Such a sum is divided by infinity, which keeps its sign. A new function would be shorter, but workers of the previous version would not know it during a rolling upgrade.
- **Test:** `StatementComparisonTest`.
- **Cost:** A few operations for each group; not measured.

**Retest** (independent model tester, query execution). Averages of tiny, infinite and NaN doubles in groups, windows and subqueries matched
PostgreSQL 15, apart from the order of the tied values 0 and -0.
