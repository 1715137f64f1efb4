# M1: a `TRUNCATE` in a transaction discarded records that were saved after it returned

**How it showed.** `BEGIN; INSERT INTO archive SELECT * FROM events; TRUNCATE events`, then five records were saved and visible, then `COMMIT`. They were in neither table.

**Cause.** A truncation removes the files that the table has at the commit. Only `REPEATABLE READ` checked for appends, and only after a read.

**Fix.** `RemovalPreconditions` makes the commit fail with `40001`, at every level, if the table gained rows since a `TRUNCATE` in a block, or since the transaction copied a table that it truncates or drops. The first attempt reused the precondition of `REPEATABLE READ`, which also failed beside a mere change of options; `TransactionBindingTest` caught that. A plain `SELECT` does not count as a copy: a client that polls a table and then truncates it would always fail. Keeping the later rows would be better, but a merge can mix them with earlier ones in one file, which turns `TRUNCATE` into `DELETE`.

**Test.** `RemovalPreconditionsTest`.

**Cost.** On a busy table, a long transaction with `TRUNCATE` cannot commit and must use `DELETE`. Of two overlapping reloads of one table, the later fails and must retry; PostgreSQL would block it.
