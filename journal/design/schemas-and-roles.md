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
| Reading every table | Membership in `pg_read_all_data`. A stored account without `grants` is decoded as a member, so no migration runs and no crash can interrupt one. | Keeping the flag beside the role gives two states for one meaning, and a role could not carry it. |
| Default privileges | One property for each creator. `CREATE` runs the ordinary `GRANT`. | In the grantees' accounts, each `CREATE TABLE` would read every account, and conflict with every change to one. |

## Merging it after the fixes of LS4, SE4 and N461

The feature was written before those fixes, and read every name and privilege from the latest state. Its 47 conflicts were the smaller part: these rules applied cleanly and were wrong.

| As written | Now |
|---|---|
| Schemas and the search path came from the latest state, and tables from the snapshot. DDL resolved its names in a quorum read of its own. | One snapshot, with the transaction's DDL. Autocommit DDL resolves its names again in the committing batch. `SERIALIZABLE` records the names that the search path passed over. |
| A privilege was needed only now, so a later membership, ownership or column grant exposed an old snapshot. | `Privileges.limitTo` needs it in both states, also for a view's owner. |
| `DROP SCHEMA CASCADE`, `REASSIGN OWNED` and column grants covered what existed at the commit. | They bind ids in `DefinitionTargets`, as do a new object's schema and default privileges. |
| A view had no barrier for a user with `SELECT` on its tables but no `USAGE` on their schema. | It has one. |
| `DROP ... IF EXISTS` in a missing schema was not recorded, so a restore could undo it. A restore that omitted a dropped user left its name as an owner, for a later user of that name. | It is recorded. Such a restore is refused. |
| `/v1/tables` listed the hidden columns. | An existing test, which the first trial had not run, found it. |

## Tests

`SchemasAndRolesTest` compares scripts with PostgreSQL, with SQLSTATEs, and `GeneratedPrivilegesTest` random sessions of four users. `RoleTest` has the snapshots and conflicts, which PostgreSQL's locks would block.
The random sessions found that `SET SCHEMA` to a table's own schema failed. Four seeds of 1,200 steps then passed. They compare rows and whether a statement fails, and have no `DELETE`, which needs `SELECT` on the whole table only in LogLake.
`HiddenValueTest` reads through roles, schemas, column grants and a user's own views. `SchemaRoutesTest` and `OpenTableTest` cover Kafka, import, verify, HTTP and Iceberg.

## Remaining

- `pg_class` and `has_table_privilege` list every account, and the latter reads `system.roles` many times. Resolving the accounts once per statement cut its thread CPU time with 2,000 users
  from 53 to 71 ms to 28 to 29 ms (three series of 40 calls in one process each). Functions written in Java would not need the listing.
- Role OIDs are consecutive, and change when a user is created or dropped.
- Reads of `pg_catalog` after uncommitted DDL are refused. There is no `pg_default_acl`, `SET ROLE` or `DROP OWNED`.
