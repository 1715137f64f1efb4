# N26: equal intervals replaced each other in keys

- **Found by:** independent model tester, SQL, who compared the fix of A12 with PostgreSQL 15.
- **How it showed:** `SELECT 'a', interval '1 month' UNION SELECT 'b', interval '30 days'` returned `1 mon` for `b`. A correlated subquery gave both rows the result for one of the values. `1.0` and `1.000` behaved alike, and a double `-0` became `0` in keys, `sum`, `mode` and percentiles.
- **Cause:** Each column of a composite key was decoded to the first equal value of any group. The domain of a correlated subquery was grouped and joined by SQL equality. The key code of `-0` is that of `0`, and a sum started at `0`.
- **Fix:** `KeyVariants` keeps a group's own value where it differs from the interned one. The text of an `INTERVAL`, `NUMERIC` or `DOUBLE PRECISION` argument, or of an array of those, is a further key of the domain. `NumberCountsState` keeps `-0` unless `0` occurs too. A sum starts at its first value; `avg` adds `0` to it, because PostgreSQL's average of `-0` is `0`. The scan kernels leave doubles to the engine.
- **Test:** `EqualKeysTest`, `StatementComparisonTest`.
- **Cost:** One comparison per new group and one cast to text per outer row, for these types only. Not measured. If a group has both `0` and `-0`, either may represent it, as in PostgreSQL.

**Retest** (independent model tester, clients and connectors). Equal intervals and numerics of different forms, in composite keys, arrays, joins,
windows, INTERSECT ALL and correlated subqueries, gave PostgreSQL 15's values.

**Retest** (independent model tester, query execution). 220 double aggregates and windows over -0, NaN and infinities on three query nodes matched
PostgreSQL 15, apart from the order of ties; the smallest subnormals print differently (4.9e-324), and an average that underflows fails with 22003.

**Retest** (independent model tester, clients and connectors). Negative zero in composite keys, joins, correlated subqueries, mode and percentiles
matched PostgreSQL 15.
