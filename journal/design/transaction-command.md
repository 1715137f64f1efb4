# One catalog command for a transaction

## Problem

451359f added renames, column drops and row changes as separate commands. Meanwhile e72d234 had made DDL one fenced batch that waits for a backup.
Merged as they were, the two give these results. The numbers were measured on 451359f; the other rows were found by reading.

| Fault | Cause |
|---|---|
| A reader gets `42P01` while a transaction swaps a table: 20 of 59 reads with renames, 272 of 310 with `DROP` and `CREATE TABLE AS` (W4) | Each table command is its own snapshot. That is also true of e72d234's batch. |
| `DROP` commits and `CREATE TABLE AS` fails (W7) | DDL and files are two commands. |
| Two `SERIALIZABLE` transactions both commit a write skew (W2) | No command has a read precondition. |
| A catalog restore loses an acknowledged `INSERT` and undoes a `DELETE` | `ChangeFiles` returned before any backup, and Kafka cannot replay it. |
| A late `RENAME` applies to another table of that name | It had no `observedSequence`. |

## Design

`CommitTransaction` has the table commands, the property changes, the file updates and the read preconditions. Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Snapshots | One, with the net effect on each table (`TableUpdate.combineUpdates`). | All updates in one snapshot: garbage collection and `FinalPositions` look a dropped table up in the previous snapshot, which lacks one that the transaction also created. |
| Stored entries | `ChangeDefinitions` stays for replay, with its snapshot for each command. | Changing it would renumber the tables and snapshots of every stored log. |
| Properties and tables together | A property delta says whether the next delta belongs to its transaction, and a replica publishes a `CatalogView` after the last one. | Properties inside the commit delta: a node of e72d234 ignores unknown fields, so during an upgrade it would miss users and start offsets. |
| The id of a new table, which its file paths contain | An empty snapshot reserves it, and `CreateTable` carries it. | Accepting paths with a provisional id would remove the check that a file belongs to its table. |
| Read preconditions | The state machine searches the stored snapshots for a statement's update. If they are gone, the transaction fails. | The table's version also changes with ingest and compaction, so nothing could commit on a live table. A second version field is absent from stored images, so members could disagree. |
| Fencing | A transaction with only files is fenced by definitions, but fences nobody. It has its own sequence for the backup. | With one sequence, concurrent `INSERT` statements would make each other retry. |
| `ADD COLUMN` and `INSERT` in one transaction | Each written column must match one of the table by field id, type and name. | Without the check, a concurrent `ADD COLUMN` takes the field id, and the values appear in its column. |

`CatalogFormatTest` replays 604 entries that e72d234's classes recorded, 266 of them refused, with a restore in the middle.

## Renaming a table that reads a topic

Until a table has positions, its start is stored under its name: `InitialOffsets`, and the `DroppedRecords` of its predecessor. A table that took the name of a dropped one would skip that table's records.

- Keying by the name at creation fails when two live tables were created under one name.
- Keying by the table's id at `CREATE TABLE` fails because that id is provisional outside a transaction. Existing tables would also need a migration.
- First chosen: a drop stored `DroppedRecords` before its batch, and a rename committed the start positions if either name had them. That gave N486, N540, N550, N575 to N577 and N585.
- Now: a drop stores them in its batch, under the table's last name. So the value under a name changes only when the table of that name is dropped. A table's first rename copies the value to its id (`InheritedStart`), and the batch moves `InitialOffsets`.

The drop of a renamed table is recorded under its new name. `CREATE TABLE` with the old name would revive its rows, so it needs `kafka_start`.

451359f stored `kafka_start = 'latest'` or a time by rewriting the option to offsets. They now go to `InitialOffsets`, which also has the topic id.

## Memory of DELETE

A `DELETE` kept an uncompressed bitmap for each file, and a Base64 copy in each queued task, while its query accounted 4 bytes for each deleted row.
By calculation, one row in each of 4,096 files of 4 million rows took up to 4.8 GB. With Zstandard, 100 rows of 8 million take 708 bytes. The searches of one process now share four permits, so their buffers do not grow with the number of statements.

## Mistakes

- An `ALTER` and a file update of one table in one snapshot lost the `ALTER`: `SnapshotState` applied each update to the previous snapshot. The first catalog tests had no such transaction that committed.
- A repeated `DELETE` finds no row, and an empty batch succeeded on a full store. That acknowledged a deletion that no backup held, so row changes now call `requireBackup`.
- A full store freed only dropped and expired files, so a `TRUNCATE` left its files there until a backup succeeded.

## Check under faults

One run of 180 s on 11 processes, with a level-0 delay of 2 s, a snapshot retention of 20 s, and a tenth of the records already expired. Three clients moved rows to another table with `DELETE` and `INSERT`.
Catalog members in turn were killed 7 times and paused 3 times, and writers were killed twice. All 518 transactions committed, the slowest in under 9 s, and none of 271 reads saw a row in both tables.
Each of 552,600 rows was then in exactly one table, also after all catalog disks were emptied and restored.

## Cost

Every `INSERT`, `DELETE` and `TRUNCATE` waits for a backup of the whole catalog. Concurrent ones share it. While the object store accepts no backup, they take effect but fail.
In that cluster, on 4 shared cores, ten single-row `INSERT` statements took 77 to 215 ms.
