# Schemas, owners, roles and column grants

A trial as a data team could not administer 2,000 analysts: grants were per user and table, and only administrators could save a result.

| Question | Chosen | Rejected, without building it |
|---|---|---|
| A table's schema | The catalog name is `schema.table`, with a rule that keeps dotted names of `public` unambiguous. | A field in `TableDefinition` changes every table command, and each tool that takes a name. |
| Storage | Catalog properties in the fenced batch, so no new Raft command or backup format. The query node evaluates a precondition, and the state machine refuses the batch if any definition changed since. | Authorization rules in the state machine would have to stay fixed for log replay. |
| Roles | Accounts without a password. | Membership in a user: a member could replace an administrator's view. |
| Column grants | The binder throws when a field is used. | Checking the pruned plan depends on constant folding. |
| Views | Each level reads with its owner's privileges, and gets a barrier if that owner cannot read the inner tables. | A check at creation alone survives `REVOKE`. |
| Topics of other users' tables | None, or named after the table id. | Refusing an existing topic misses a table that is renamed before an administrator reuses its name. |
| Owners of dropped relations | Deleted by a later `CREATE`. | In `DROP TABLE`, a property change would fail on a full store. |

## State

Not merged. A tester who did not write it checked 087c5a29, once each, on a busy machine:

- Lint passes in all modules.
- The upgrade check from e72d234 passes after a clean stop and after a kill, with one catalog node and one blob node.
- Of 835 tests in 18 integration classes, 829 pass, 5 are skipped and 1 fails. `SchemasAndRolesTest`, `OpenTableTest` and `CatalogRestoreTest` pass. `ConsoleTest.aNewStatementReplacesTheRunningOne` fails, and was not repeated with or without this change.
- Not run: the full unit tests of `sql`, `catalog`, `server` and `iceberg`, and the other integration classes. The tester's own check of grants failed in its setup, so only the author's tests show enforcement.

The 363 existing tests of the `sql` module passed before the author's last rebase.

## Remaining

- No timing. Measure the cost per statement, and `pg_class` and `has_table_privilege` with 2,000 users: they list every account. DDL makes one more quorum read, and a query after uncommitted DDL replays it.
- No test yet: `DefaultTopics`, dotted names, the barrier between nested views, `TABLESAMPLE` with column grants, a `REVOKE` or `DROP SCHEMA` beside an open transaction, the login of a role, `loglake import` into a schema, and views of format 1.
- The imports of `StatusEndpoint` conflict in a rebase. The funnel builder must use `sql_name` of `/v1/tables`.
- An administrator's table in `public` can still share its default topic with another table, as documented for a rename.
- Reads of `pg_catalog` after uncommitted DDL are still refused.
- `SessionStatementTest.refusesUnsupportedStartupParameter` used `search_path`, which is now valid, and uses `bytea_output`.

## For the changelog

- Added schemas with owners, `search_path`, roles, column grants, `OWNER TO`, `SET SCHEMA`, `REASSIGN OWNED`, and `system.schemas`, `system.roles` and `system.privileges`. Schemas are Iceberg namespaces.
- `search_path` defaults to `"$user", public`. `system.relations` has four more columns, and lists tables with only a write grant. A former administrator still owns the tables that it created with this version.
