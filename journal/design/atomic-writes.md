# A transaction's DDL and rows are one catalog command

## Problem

451359f applied each DDL statement by itself, and each run of row changes as one snapshot. Its views and grants were single compare-and-set properties. Measured there:

| Id | Result |
|---|---|
| W1 | `CREATE TABLE AS` of the sum 1.0 made a column that rounded a later 1.25 to 1.3. |
| W2 | Two `SERIALIZABLE` transactions both committed a write skew. |
| W4 | During table swaps, 20 of 59 and 272 of 310 reads found no table. |
| W5 | An `INSERT` of 3.9 million rows got `53000`, "retry later", on an idle node. |
| W6 | A `restricted` user read rows that were deleted before the user existed, through `snapshot_id`. |
| W7 | A failed `COMMIT` of `DROP TABLE` and `CREATE TABLE AS` lost the table. |

## One batch (W4, W7)

| Option | Outcome |
|---|---|
| Refuse DDL beside row changes | Not built: SQLAlchemy and pandas create and fill a table in one transaction. |
| Upload the files first, then apply the statements in turn | Not built: it closes W7's trigger, but not a crash, and not W4. |
| Replay the statements into one `DefinitionBatch`, with the files last | Chosen. It replaced `DefinitionValidator`, a second implementation of the DDL rules. |

A `CREATE TABLE` in a transaction reserves its id at once. Provisional ids looked cheaper, but views and grants store table ids, and file paths contain them.
Each write is checked at its position in the replay for the table's id and columns and for the user's grant. The batch is fenced, so a `REVOKE` during the upload stops the commit.
Rows from before an `ADD COLUMN` get NULL by field id. A statement reads its user and its views from its snapshot; otherwise a swap that also replaces a view or a grant
would fail readers with the old table and the new view.

Cost: a commit waits for a catalog backup, so writes need the blob majority that DDL needs. Each statement replays the transaction's earlier DDL, at most 1,000 statements.

## Isolation (W2)

Refusing writes under `SERIALIZABLE` was the smallest fix, but some drivers use that level by default. The transaction instead records the tables that it reads, and the state machine
checks that no statement changed them after its snapshot. Commit order is then a serial order. `REPEATABLE READ` has the same check for the tables from which it deletes, or a `DELETE` with an `INSERT`
would lose an update. The unit is the table, so some commits fail that PostgreSQL accepts. Ingest is no conflict, or no such transaction could commit on a live table.

## Memory (W5)

Rows were reserved by their query, again by the transaction, and their encoding by a third owner, so the pool saw competing statements. One owner now holds rows and encoding.
The producing query is still another, so `53000` becomes `53200` once the rows hold 40% of the pool.

## NUMERIC columns (W1, U6)

No stored type has a free scale. `DOUBLE PRECISION` for all would change sums of money, and a fixed scale of 9 would refuse sums above a billion. Choosing by the values makes a
table's type depend on its data: an average of 2.5 fits `DECIMAL(18, 16)`, and the next one does not. So the expression decides: quotients and the like are doubles, and other results are
`DECIMAL` in a table that refuses to round. That is a table option and not a column attribute, so it needed no format change; it also covers the table's explicitly cast columns.

## Independent test

A recorded history on 8 processes had Kafka ingest, imports, `DELETE`, `INSERT`, `TRUNCATE`, `CREATE TABLE AS`, swaps, views and grants under kills, pauses, cuts, empty and old disks, a catalog restore
and a reboot of all nodes. No run lost a change or answered wrongly, and the checker found 43 of 43 planted violations. It accepts `42P01` while the catalog is empty. One run reported a `42P07`,
because the load derived a `CREATE TABLE` from that empty catalog; the load was corrected.

| Find | Cause | Outcome |
|---|---|---|
| `ADD COLUMN` with `INSERT`, beside another session's `ADD COLUMN`, failed with `XX000`. With `IF NOT EXISTS` and two columns in the other order, it stored swapped values. | The field id of an uncommitted column is provisional. Rows were encoded before the definition was checked, and the check ignored names. | `40001`, before any file is written. |
| After another session renamed a table, a transaction read it without its own changes. | Pending writes are found by name. | `40001`. |
| TW1: of 21 `DELETE`s from 12 sessions on one file of 12 million rows, 7 committed, 8 got `53000`, 2 timed out and 4 found the 2 GiB blob disk full. No node ran out of memory, and the rows were right. | Each commit voids the other rewrites, whose outputs stay until the upload timeout. | The planner's file reservations now grant each file to one transaction until it ends. One that waits for an older transaction holds nothing, which excludes deadlocks. A lock on the coordinator would not cover other nodes, and a lease for each table would also serialize deletions of different files. Each waiting statement still searches the id columns of every new version of the file. |

These passed: 8 kinds of rename and swap of Kafka tables with the writer, Kafka or both down (without Kafka, 4 kinds fail with `58030` and succeed later), 1,224 commits beside column changes,
951 contended `SERIALIZABLE` and `REPEATABLE READ` commits, and 186 random statements with savepoints against a model.

Untried: erasure times, retention or a full store during a `DELETE`, S3, dropped unsynced writes, and a coordinator that is paused for longer than the catalog keeps a request's result.

File reservations passed an independent test: 565 transactions of 8 sessions deleted from two tables in random order, beside ingest and compaction, while
query nodes and writers were killed or paused for 12 s. The rows were exact, and the slowest transaction took 16.6 s.
