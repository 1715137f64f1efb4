# DDL in a transaction waits for the commit

## Problem

DDL took effect at once, so `BEGIN READ ONLY; DROP TABLE t` and `DROP TABLE t; selec 1` dropped the table. The catalog has no undo.

## Options

| Option | Outcome |
|---|---|
| Refuse DDL in a transaction | Not built: psycopg and SQLAlchemy open one for every statement by default. |
| Apply at once and compensate on rollback | Not built: a dropped table cannot be restored, and dropping a created one loses saved rows. |
| Validate on copies of the definitions, apply at commit | Chosen. A failure during a commit of several statements leaves a prefix, which the error reports. |

A read of a table that pending DDL may affect is refused. Showing a pending table as empty would make a program that polls for its rows wait forever.
JDBC sends `a; b` as separate statements before one Sync, so the extended protocol forms a transaction as a simple message does.
Queries still run in a failed block, because programs rely on that and no answer changes.

## Row changes

`INSERT` and `DELETE` run their query at once and keep the rows, or their ids, in the coordinator's memory until the commit. Refusing later reads, as for DDL, would have broken
`executemany` of a `DELETE` and psycopg's insert-then-select. The binder instead reads such a table as its scan, united with the inserted rows and anti-joined with the deleted ids.
Only that transaction leaves the kernels. `CREATE TABLE AS` needs its table's id for the file paths before the table exists, so it reserves one.
[DDL and rows commit together](atomic-writes.md).
