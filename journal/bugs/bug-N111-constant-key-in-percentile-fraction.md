# N111: a constant rollup key in a percentile's fraction does not become NULL

**Found by.** An independent model tester, query execution, in the fix of N102.

**How it showed.** The total row of a rollup had another percentile than in PostgreSQL.

**Cause.** The check for expressions over such a key skipped the direct arguments of `WITHIN GROUP`, which read the grouped row.

**Fix.** It reads them, so the statement fails with `0A000`.

**Test.** The `percentile_disc` case with `current_date` in `StatementComparisonTest`.

**Cost.** None.

**Retest** (independent model tester, query execution). Of 27 rollups with constant keys compared with PostgreSQL 15, those with the key in a
percentile's fraction all failed with 0A000, but an expression over the key in a named WINDOW gave wrong sums (N153).
