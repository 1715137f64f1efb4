# A16: a window saw the rows of a set-returning function

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** `SELECT unnest(...), sum(amt) OVER ()` gave 60 for 40.
- **Cause:** Operators were attached in the order of the select list.
- **Fix:** Windows are attached first.
- **Test:** `QueryFormComparisonTest`, `conformance.txt`.
- **Cost:** None.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of A16.
