# N472: system tables understated a table during its replay

**Found by.** It was a known issue, left by the fix of LS10.

**How it showed.** After a restore, `system.tables.row_count` and `system.source_offsets` were below what clients had seen, while `count(*)` failed with `58030`.

**Cause.** Only plans that read rows checked the replay.

**Fix.** These two and `system.files` fail in the same way. The names and options in `system.tables` stay readable, as does everything under `SET snapshot_id`.
NULL for the affected table would have made a `sum` or a `coalesce` too low again.

**Test.** `ReplayCheckTest.refusesAStatementThatReadsTheRows`, `listsTheTableAndCountsItsRowsAtANamedSnapshot`.

**Retest** (independent model tester, ingest). It found N507, and that one replay failed psql's listings of all tables (N531).

**Cost.** One table that was still being replayed blocked these figures for every table, for the users who may read it. N531 limits that.
