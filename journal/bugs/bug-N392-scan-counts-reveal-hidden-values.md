# N392: scan counts reveal the values of rows that a view hides

**Found by.** The model developer of the fix of SE2, by reading.

**How it showed.** Two time filters on a view both match no visible row. For a restricted user, `EXPLAIN ANALYZE` reports 2 scanned rows if the bound is below a hidden row's time, and 0 if it is above. A binary search thus finds that time.

**Cause.** The user's filter prunes by statistics that include hidden rows, and the counts are reported unchanged.

The same counters were in `system.queries`, where a restricted user also saw those of other users' statements, such as the row count of an ungranted table.

**Fix.** The binder marks a statement that reads a view of ungranted tables. Its `EXPLAIN ANALYZE` has no counters. `system.queries` and `system.recent_queries` give a restricted user counters only for its own unmarked statements.

**Test.** `HiddenValueTest.reportsScannedRowsThatDoNotDependOnHiddenValues`, which now compares all lines after the plan except the times, and `showsCountersOnlyForOwnQueriesOfGrantedTables`.
`answersAsWithoutTheHiddenRows` read the scan paths from the restricted user's `EXPLAIN ANALYZE`; it now reads the same counters from the executor.
On the real programs, 26 statements on each of 6 views showed no hidden value. They had `set_config`, `pg_cancel_backend`, regular expressions, lateral joins, `INSERT` and `DELETE ... USING`.

**Cost.** Such users cannot see how their statements scan. The summaries that query nodes exchange have one more field.

**Plans** had a stage for hot buckets. They are now omitted: see [N660](bug-N660-plan-depends-on-hidden-rows.md).

**Limit.** A client can measure the time of a statement, which depends on the pruned files. Removing that would mean a full scan for every filter on a view. PostgreSQL's security barriers have the same channel.

**Retest** (independent model tester, sessions). No counter leaked through `EXPLAIN`, `system.queries` or `/v1/status`. Iceberg's statistics were not tried. `ReusedResultsTest` read scan paths as a restricted user, and now reads them as the administrator.
