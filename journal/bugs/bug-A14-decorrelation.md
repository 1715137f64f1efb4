# A14: a correlated subquery missed its outer rows

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** Counts above a per-group `avg` were sometimes all 0.
- **Cause:** Decorrelation evaluated the outer query twice, and joined two floating-point results on equality.
- **Fix:** `SharedRelations` [computes such a relation once](../design/repeated-relations.md).
- **Test:** `QueryFormTest.computesOrderDependentAggregateOnce`, `QueryFormComparisonTest`.
- **Cost:** The stored relation must fit in the coordinator's memory (`53200`).

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of A14.
