# N32: outside UTC, an instant selects other rows of a TIMESTAMP column

**Found by.** An independent model tester, clients and connectors, in the fixes of A10 to A12.

**How it showed.** In a JVM in Asia/Seoul, `clicked_at = ?` with the ingested instant counted 0 rows. The earlier version
counted 1.

**Cause.** pgjdbc's start-up zone now applies, and a `TIMESTAMP` is a local time of that zone. Ingest stores UTC in it.

**Not changed.** The result equals PostgreSQL's. Ignoring the driver's zone, or refusing the comparison, would break programs
that are right on PostgreSQL, which `TimeZoneClientsTest.pgjdbcBindsTheTimesThatItRead` checks. Converting columns
automatically is unsafe, because the earlier catalog does not say which were declared `TIMESTAMPTZ`. The upgrade step is
`ALTER COLUMN ... TYPE TIMESTAMPTZ`, or `options=-c%20timezone=UTC` in the JDBC URL.
