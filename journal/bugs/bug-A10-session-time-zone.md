# A10: times were shifted outside UTC

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** pgjdbc in Asia/Tokyo found no row for a time that it had read, and a one-day filter was shifted by 9 hours.
- **Cause:** One timestamp type, and no session time zone.
- **Fix:** [`timestamptz` is its own type](../design/time-types.md). `SET TIME ZONE` and `ALTER COLUMN ... TYPE`, which converts existing columns, came with it.
- **Test:** `TimeZoneClientsTest`, `TemporalComparisonTest`, `TimePredicateTest`, `FixedTimeBinsTest`.
- **Cost:** The task protocol changed. Existing columns of instants need a conversion, which rewrites no file.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of A10. The clients tester
reported N32.
