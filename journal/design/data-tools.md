# Data tools and event functions

asyncpg, SQLAlchemy's streaming, `\copy`, connectorx and Sequelize each failed on one missing statement or function. `DataToolsTest` runs one script per client
against LogLake and PostgreSQL 15 and compares the output; binary `COPY` is equal byte for byte.

## Cursors and COPY

A cursor is a protocol portal, as in PostgreSQL. Keeping cursors in the SQL session would have been simpler, but psycopg describes a declared cursor as a portal,
and asyncpg sends `MOVE` for a portal that it bound. A cursor streams from its running query instead of storing the result, so it cannot scroll, and
`statement_timeout` covers its whole life.

## asyncpg's arrays

The visible error was `set_config`. Behind it, asyncpg looks up every array type but `text[]` and `oid[]` with a recursive query, which itself must use `oid[]`
and return a `"char"`. Recognizing that query's text would break with the driver's next change, so LogLake has the features: `WITH RECURSIVE`, iterated on the
coordinator, and the two types. A second, correlated recursion in that query is guarded by a `CASE` for domains, which do not exist here; it fails only if a row reaches it.

## JSON

`::json` used to mean a map, which cannot hold an array. A new type kind would have touched every vector, codec and kernel. `json`, `jsonb`, `oid` and `"char"` are instead
domains of text or `BIGINT`. A cast to `jsonb` writes PostgreSQL's canonical text once, and every operator returns a substring, so both types share one implementation.
Text order and equality differ from those of `jsonb`, so sorting and grouping are refused and `=` compares a normalized key.

The comparison with PostgreSQL found that `WHERE json_typeof(doc) = 'array'` did not protect `json_array_elements(doc)`: the planner kept filters that can fail above
an expansion. They now go below an expansion of JSON.

## max_by

`max_by(x, key)` is `max` over bytes that sort by the key and end with `x`. It needs no accumulator, partial state or spill format, and ties do not depend on row order.
It does not run in the scan kernels, and packs every row.

Single warm runs on a million rows, in a local cluster of 4 cores on a loaded machine, give the order of magnitude:

| Expression | ms |
|---|---|
| `max(ts)` for 20,011 users | 14 |
| `max_by(kind, ts)` | 59 |
| `(array_agg(kind ORDER BY ts DESC))[1]`, which keeps all rows | 73 |
| `sum((doc ->> 'n')::int)` on distinct documents of about 55 bytes | 428 |
| The same after a cast to `jsonb` | 962 |
| `try_cast` that fails for every row | 1,144 |

## Clients that the tests do not install

Superset 4.1.2 was driven once through its REST API: connection test, schema browser, SQL Lab with Stop, a dataset on a view and a chart query. `superset.sql` keeps its statements.
connectorx 0.3.3, whose conda-forge build needs Python 3.8, read 333,333 rows with the right sum by its `binary`, `csv` and `cursor` protocols and in partitions. Its `simple`
protocol panics on a `timestamptz` with fractional seconds.
