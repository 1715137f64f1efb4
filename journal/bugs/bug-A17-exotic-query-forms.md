# A17: three query forms gave other rows

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** An outer aggregate inside a nested subquery, `ROW` values in `VALUES`, and grouping sets over two equal select items.
- **Cause:** The binder had no notion of these forms, and read each as a similar one.
- **Fix:** They fail with `0A000`.
- **Test:** `QueryFormTest.refusesUnsupportedForm`.
- **Cost:** None.

**Retest** (independent model tester, clients and connectors). About 25 other forms of outer aggregates, row values and equal select items in grouping
sets each equalled PostgreSQL 15 or failed with 0A000.
