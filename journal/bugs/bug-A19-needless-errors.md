# A19: valid queries failed

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** `sum(x / y) FILTER (WHERE y <> 0)`, a subquery under `CASE`, `NOT (y > 0)` grouped by `y > 0`, the zone `EST` and `unnest` of 300 elements.
- **Cause:** Operands ran before their guards, binding rewrote group keys, and `unnest` joined a table of 256 rows.
- **Fix:** `EvaluationErrors` finds the guards, `GroupKeyMarkers` keeps the keys, and the `Replicate` operator has no row limit.
- **Test:** `QueryFormComparisonTest`, `TemporalComparisonTest`, `conformance.txt`.
- **Cost:** A new plan node in the task protocol.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of A19.
