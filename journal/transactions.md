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
