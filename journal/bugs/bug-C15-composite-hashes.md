# C15: approx_count_distinct of maps and arrays was far too low

- **Found by:** independent model tester, SQL and query execution.
- **How it showed:** 19,132 for 200,000 values.
- **Cause:** Java's 32-bit `hashCode` collides for lists of small numbers and for maps of short strings.
- **Fix:** The hash is that of the bytes from `ValueKeys`, also for intervals and `NUMERIC`.
- **Test:** `QueryFormTest.estimatesDistinctCompositeValues`.
- **Cost:** Exchanges partition such keys differently, so query nodes of both versions cannot share a query.

**Retest** (independent model tester, clients and connectors). Estimates of 180 to 45,000 distinct arrays, maps, intervals, numerics and doubles were
within 2% of the exact counts.
