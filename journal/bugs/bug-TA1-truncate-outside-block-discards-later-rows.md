# TA1: a `TRUNCATE` outside a block discarded rows that were saved after it returned

**How it showed.** In psycopg's pipeline mode with autocommit, `TRUNCATE events` returned, a record was saved and visible, and the end of the pipeline removed it. So did `psql -c "TRUNCATE t; COPY t FROM STDIN"` with a row that was saved during the load.

**Cause.** The fix of [M1](bug-M1-truncate-discards-later-records.md) assumed that only a block reports a statement before its commit. A Flush message and the start of `COPY FROM` also send the results of an implicit transaction.

**Fix.** Both tell the session, and an earlier `TRUNCATE` then gets the precondition that it has in a block. A Flush before the `TRUNCATE` does not count: asyncpg sends one with each prepared statement, and its autocommit `TRUNCATE` must still succeed on a busy table.

**Test.** `RemovalPreconditionsTest`.
