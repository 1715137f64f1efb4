# C14: count(DISTINCT t.*) counted offsets

- **Found by:** independent model tester, SQL and query execution.
- **How it showed:** 25,431 for 200,000 distinct rows.
- **Cause:** `t.*` was replaced by `_source_offset`, which is right only without DISTINCT.
- **Fix:** It counts a key of all visible columns, which `ValueKeys` encodes. Row values use the same key, so -0 equals 0 and 1 day equals 24 hours.
- **Test:** `StatementComparisonTest`.
- **Cost:** The query reads every column.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of C14.
