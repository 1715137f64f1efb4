# A15: references to one relation saw different rows

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** `s = (SELECT max(s) FROM g)` over a `WITH` query sometimes found no row. `count(DISTINCT x)` exceeded `count(*)` under `random()`.
- **Cause:** Each reference, and each DISTINCT aggregate, had its own copy of the plan.
- **Fix:** [One evaluation](../design/repeated-relations.md), unless the relation is repeatable. `AggregateSplitter` replicates rows instead of plans.
- **Test:** `QueryFormTest`, `conformance.txt`.
- **Cost:** That of A14.

**Retest.** A new independent model tester (SQL) found N36.
