# N117: the least doubles printed two digits

- **Found by:** a lead of an independent model tester, which the developer confirmed against PostgreSQL 15.
- **How it showed:** `5e-324::float8::text` was `4.9e-324`.
- **Cause:** Java prints at least two significant digits.
- **Fix:** One digit is printed if it identifies the value. That differs only below 100 times the least `double precision` or `real`.
- **Test:** `StatementComparisonTest`.
- **Cost:** None.

**Retest** (independent model tester, query execution). The least 2,500 positive and negative doubles had PostgreSQL 15's text, also as numeric.
