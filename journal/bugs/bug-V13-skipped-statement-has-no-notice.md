# V13: `IF NOT EXISTS` skipped a statement silently

**How it showed.** The console showed "Committed" for a `CREATE TABLE IF NOT EXISTS ... AS` that stored nothing, and psql printed no notice.

**Cause.** No skip sent a notice. `ALTER TABLE IF EXISTS` was not accepted at all.

**Fix.** `SkipNotices` has PostgreSQL's notices for tables, views, columns, schemas and roles. They are sent with the statement, also in a transaction.

**Test.** `DataToolsTest.sendsTheNoticesOfSkippedStatements`, which compares with PostgreSQL.

**Cost.** The notices have SQLSTATE `00000`, where PostgreSQL has `42P07` and others for existing objects.
