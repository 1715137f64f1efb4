# A18: functions gave other values than PostgreSQL

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** `width_bucket(0.29, 0, 1, 100)` was 29, and `regexp_count('one two three', '\m')` was 6.
- **Cause:** Functions were checked only on chosen arguments, and regular expressions followed RE2.
- **Fix:** [Each was compared on generated arguments and corrected](../design/function-semantics.md).
- **Test:** `FunctionComparisonTest`, `TemporalComparisonTest`.
- **Cost:** Roots and logarithms of decimals take 25 to 500 times as long. RE2 escapes and `real` are no longer accepted.

**Retest** (independent model tester, clients and connectors). The named functions over table columns, and about 1,400 generated numeric, text, array
and time expressions in seven time zones, gave PostgreSQL 15's values.
