# N921: an untyped value beside a `smallint` could exceed 16 bits

- **Found by:** an independent model tester of clients and connectors.
- **How it showed:** `nullif('40000', 1::smallint)` returned 40000. PostgreSQL 15 fails with `22003`.
- **Cause:** `DeclaredTypeRules` read the value as an `INTEGER` without a range check.
- **Fix:** It checks the range beside a cast to `smallint`. Beside only `smallint` columns and parameters it does not, as they may hold any `INTEGER`.
- **Test:** `ArgumentErrorTest`. Of about 2,500 generated statements, none that PostgreSQL accepts fails.
- **Cost:** Such a statement, which PostgreSQL rejects, no longer answers.

**Retest** (independent model tester, SQL and imports). 1,270 statements showed no regression. Parameters remain: [N1006](bug-N1006-parameter-beside-smallint.md). An older view with such a literal now fails with `22003`.
