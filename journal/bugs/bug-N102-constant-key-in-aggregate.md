# N102: a rollup with a constant key inside an aggregate was refused

- **Found by:** independent model tester, clients, who retested the fix of N62.
- **How it showed:** `SELECT current_date, et, max(current_date - d) ... GROUP BY ROLLUP (1, 2)` failed with `0A000`.
- **Cause:** The check for expressions over a constant key also searched the arguments of aggregates and of `GROUPING`, where a key never becomes NULL.
- **Fix:** It skips those. It still searches window calls, which read the grouped rows.
- **Test:** `StatementComparisonTest`.
- **Cost:** None.
- **Unchanged:** The tester also read a cursor after an error in its transaction, where PostgreSQL reports `25P02`. That follows the documented rule that such a block still answers queries.
- **Remainder:** Since the fix of C22, a `char` compared with a text array by `= ANY` or `<> ALL` failed with `0A000`. PostgreSQL ignores trailing spaces in a `varchar[]` and not in a `text[]`, which are one type here. The comparison now runs, and refuses only an element that ends in a space (`StatementComparisonTest.comparesCharWithATextArray`, `statements.sql`).

**Retest** (independent model tester, query execution). Of 160 rollups and cubes with constant keys compared with PostgreSQL 15, keys inside
aggregates and GROUPING were right, but a key in a percentile's fraction now gives a wrong total row (N111).

**Retest** (independent model tester, SQL). No wrong value.
