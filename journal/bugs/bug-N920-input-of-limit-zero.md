# N920: the input of `LIMIT 0` was evaluated

- **Found by:** an independent model tester of clients and connectors.
- **How it showed:** Below a join, `IN` or a correlation, `(SELECT 1 / n FROM events ORDER BY id LIMIT 0 OFFSET 2)` failed with `22012`. PostgreSQL 15 answers.
- **Cause:** Only the last operator skipped its input. The stages below it still ran, and a correlated limit became a filter on a row number.
- **Fix:** `PredicatePushdown` replaces a limit of 0 with an empty relation, and a correlated one becomes a false filter, which it replaces too.
- **Test:** `ZeroLimitTest`. Of 576 generated statements, all equal PostgreSQL but the 32 with a correlated `FULL JOIN` (`0A000`).
  `CanonicalPlanTest.buildsTheHashTableFromTheSmallerInput` now limits its scan to one row and joins two, since it needs the scan.
- **Cost:** None.

**Retest** (independent model tester, SQL and imports). Of 2,417 generated statements, 2,190 equal PostgreSQL and 227 give `0A000`. The changed `CanonicalPlanTest` is as strict. Subqueries in the arguments of `generate_series` or of an inner `LIMIT` are still evaluated.
