# `regclass` and its sibling types (TS1)

A cast of text gave a number, and a cast of a number gave text, on the guess that the first is compared and the second is shown.
So `SELECT 't'::regclass` printed an OID, `ORDER BY oid::regclass` sorted by name, and `oid::regclass = 't'::regclass` failed.
The tables of `pg_catalog`, and those that the user may not read, had no OID and gave NULL. So did an unknown type.

| Option | Result |
|---|---|
| A declared type, like `real` | Not built. It is tracked by instance, so each construct that forgets it prints a number. |
| A text value that holds the name | Not built. Every comparison and sort would need a lookup. |
| A domain of BIGINT (chosen) | The type passes through subqueries, views, unions and aggregates by itself. |

`ObjectIdentifiers` converts a value to its name at the statement's outputs, in casts to text, and in calls that return text. An implicit cast to text is `0A000`.
The names come from uncorrelated subqueries, which become constants, so the conversion adds no join and keeps the row order.

A restricted user must not be able to list table names by casting numbers. An unreadable table therefore resolves only from a constant name, which
`permission denied` already confirms, and only that statement can print it. A computed name of such a table is `42P01`.

Remaining differences: the wire type is `text`, and `pg_class` has no rows for the tables of `pg_catalog`.
