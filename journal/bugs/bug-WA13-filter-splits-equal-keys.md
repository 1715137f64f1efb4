# WA13: a filter above a window removed rows from a partition

- **Found by:** independent model tester, analyst.
- **How it showed:** `count(*) OVER (PARTITION BY x)` over `1.0`, `1.00` and `1` gave 1 instead of 3 below a filter on `x::text`. `GROUP BY` did the same, as did `-0` and equal intervals.
- **Cause:** Any conjunct on the keys moved below the operator, although it can tell equal values apart.
- **Fix:** A conjunct moves only if it reads such a key as the direct operand of a comparison, `IN` or a test for NULL.
- **Test:** `EqualKeysTest.keepsAFilterThatSplitsEqualKeysAboveWindowsAndGroups`.
- **Cost:** A function of a `NUMERIC`, `DOUBLE PRECISION` or `INTERVAL` key is filtered after the window or grouping.

**Retest** (independent model tester, sources, console and access). 13 variants were right.
