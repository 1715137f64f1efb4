# Row changes, views, cursors and grants, tested through clients

About 400 statements and 1,300 INSERTs (44 values, 10 column types, 3 forms) ran through psycopg on a cluster and on PostgreSQL 15. About 100 HTTP queries were
compared with e72d234. A restricted user tried SQL, HTTP, system tables and pyiceberg around REVOKE, DELETE and a swap of table names, and read nothing that the manual forbids.
Warm caches and Iceberg were right after columns were dropped, added again and renamed.
JDBC batches, savepoints and held cursors matched PostgreSQL in four driver modes, as did psql with `FETCH_COUNT` and `\copy`.

## DELETE USING deleted every row

`DELETE FROM d USING u WHERE k = u.k` became `EXISTS (SELECT FROM u WHERE k = u.k)`, in which `k` is `u.k`. PostgreSQL reports an ambiguous name.
Running the join itself would produce a row id for each match, and need a grouping to remove the copies. The EXISTS form still runs, and the join is also bound, for its name errors.
A function or LATERAL subquery in USING could read the target table in both forms. The USING list is now also bound alone, and a name that fails only there is `42P10`.

## Grouping of jsonb

e72d234 read `::jsonb` as a map, which can be grouped; the real type refused it. Its text is canonical except for trailing zeros, so a key is now checked for those and then compared as text.
Grouping by the equality key would show `1.5` for `1.50`. `json` stays refused, as in PostgreSQL.

[http-and-iceberg-contracts.md](http-and-iceberg-contracts.md) and [funnel-chart-roles.md](funnel-chart-roles.md) have the other two finds.

[Cursors](../design/cursor-lifetimes.md) had four more differences.

Not tried: TLS, `/metrics` off loopback, and a held cursor that outlives `catalog.snapshot_retention`.
