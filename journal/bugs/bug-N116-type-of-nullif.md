# N116: `nullif(integer, bigint)` was a `bigint`

- **Found by:** a lead of an independent model tester, which the developer confirmed against PostgreSQL 15.
- **How it showed:** `to_hex(nullif(-1, 2::bigint))` had 16 digits instead of 8, and a shift of the result did not wrap at 32 bits.
- **Cause:** The result had the common type of both arguments. PostgreSQL compares integers of different widths without converting the first.
- **Fix:** An `integer` keeps its type, as a `smallint`, a date and a timestamp already did.
- **Test:** `StatementComparisonTest`.
- **Cost:** Such a result column is now `int4`.

**Retest** (independent model tester, query execution). About 500 combinations of argument types in nullif, under shifts, arithmetic and to_hex,
returned no number that differed from PostgreSQL 15's.
