# N507: system.relations, pg_stat_user_tables and the status page understated a table during its replay

**Found by.** An independent model tester, retest of the fix of N472.

**How it showed.** A client saw 200 rows. After a restore from a backup with 100, these three and `pg_class.reltuples` said 100.

**Cause.** They read the row count without the replay check.

**Fix.** The count is NULL, and `reltuples` is -1, as for an unknown count in PostgreSQL. `GET /v1/status` has null for `row_count` and `rejected_records`, and names the restore in `problem`. An error would break clients' listings.

**Test.** `ReplayCheckTest.listsTheFiguresOfOnlyThatTableAsUnknown`, `StatusEndpointTest.reportsNoCountsForATableDuringItsReplay`.

**Cost.** A `sum` over these columns omits such a table. That over `system.tables` fails instead.
