# N153: a constant rollup key in a named window did not become NULL

- **Found by:** independent model tester, SQL.
- **How it showed:** With `GROUP BY ROLLUP (current_date) WINDOW w AS (PARTITION BY current_date - 1)`, the total row shared a partition with the others.
- **Cause:** The check for expressions over such a key did not search the `WINDOW` clause.
- **Fix:** It does, so the statement fails with `0A000`, as with an inline window.
- **Test:** `StatementComparisonTest`.
- **Cost:** A named window that uses the bare key is refused too, like an inline one.

**Retest** (independent model tester, query execution). Named windows over a constant rollup key were refused, but a differently written select item
with the key's value still became NULL (N181).
