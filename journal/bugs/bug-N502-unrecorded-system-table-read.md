# N502: a transaction did not check its read of system.relations.row_count

- **Found by:** an independent model tester, in the fix of N316.
- **How it showed:** Two `SERIALIZABLE` transactions read a `row_count` of 0. One inserted a row, and the other truncated the table and committed too. `pg_class.reltuples` did the same.
- **Cause:** Each system table had to record its own read, so one that omitted the call recorded nothing.
- **Fix:** `SystemSchema` records a read of every table's rows for each system table, unless its definition declares a smaller dependency or lists the columns that describe only definitions. That adds `system.relations` and `system.ingest_partitions`. The catalog functions read through system tables; `current_snapshot_id('table')` did not, and now records that it looked up a name.
- **Test:** `TransactionBindingTest.failsIfANameStandsForSomethingElse`, and `commitsBesideAChangeThatItDoesNotDependOn` for reads that must not conflict.
- **Cost:** `SELECT * FROM pg_class` and `system.ingest_partitions` now cause the needless `40001` of [N316](bug-N316-ddl-skipped-in-old-snapshot.md) too.

**Retest** (independent model tester, SQL). Under `SERIALIZABLE`, 19 reads of table contents gave `40001`, and 10 reads of definitions committed. The cases of N500, N501, N503 and N495 pass.
