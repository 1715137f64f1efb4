# N27: the top groups by a sum of intervals failed with XX000

- **Found by:** independent model tester, SQL. The fix of A12 caused it.
- **How it showed:** `GROUP BY item ORDER BY sum(ended - started) DESC LIMIT 3` threw `ClassCastException` from about 20,000 groups.
- **Cause:** `AggregateSplitter` offered every sum as a measure for the bounds of top groups, which are numbers.
- **Fix:** A sum of intervals is no measure.
- **Test:** `AggregateSplitterTest.ranksOnlyBySumsOfNumbers`.
- **Cost:** Such a query exchanges all its partial groups.

**Retest** (independent model tester, clients and connectors). Top groups by sums, averages and filtered distinct sums of intervals over more than
30,000 groups, with a striped hot key, equalled PostgreSQL 15.
