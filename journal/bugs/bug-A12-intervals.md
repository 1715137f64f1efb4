# A12: intervals lost months and microseconds

- **Found by:** an independent model tester who compared SQL results with PostgreSQL 15, before the last round.
- **How it showed:** `sum(us * interval '1 microsecond')` was 0, and `interval '1-2'` was 23:59:58.
- **Cause:** Intervals and computed timestamps were milliseconds.
- **Fix:** An interval has months, days and microseconds, and [computed timestamps have microseconds](../design/time-types.md).
- **Test:** `TemporalComparisonTest`.
- **Cost:** Interval arithmetic over many rows takes about 1.7 times as long.

**Retest.** A new independent model tester (SQL) found N26 and N27.
