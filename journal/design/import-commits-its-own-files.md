# An import commits its own files (rule 4)

## Problem

`import` sent records through the table's topic and concluded "saved" when the table's offsets passed its own. An offset
does not name content, so that was wrong in both directions: after a truncation it reported lost records as saved (N205), and after
`RESUME INGEST` it refused imports that were complete (N205, N228). Each patch added another inference: reading the topic back,
a hook in `RESUME INGEST`, a Kafka key that forced a rejection. [import.md](import.md) had rejected direct commits as "a second
commit path"; `INSERT` needs that path anyway.

## Design

- `format.RowInsertion` turns any number of rows into level-0 files, 16 MiB of decoded rows at a time. Rows get partition -1 and
  the offset `reservedId << 23 | index`; it reserves another id every 8 million rows. `RowWriter` (`INSERT`) and `ImportPart` use it.
  It is in `format`, with the catalog's two calls as suppliers, because `ingest`, `compaction` and `sql` cannot depend on each other.
  `COPY FROM` and a Parquet import need only produce batches.
- The commit is `Catalog.commitTransaction`, as for SQL. One command holds the files and the new `ImportState`s. It requires the
  states that were read, the same columns and parsing options, and the same catalog incarnation, and returns once a backup holds it.
  The plan had a compare-and-set in `Checkpoint`, but that command has no backup wait and no fence.
- A part is five seconds of reading or 64 files. If a file outlasts `catalog.upload_timeout`, the duration halves.
- Every failure takes one path: read the states again and continue from them. A state holds the random id of its commit, so a commit
  whose response was lost still counts as this run's. A run that loads nothing also waits for a backup, because the run before
  may have been killed between its commit and its backup.

Deleted: `ImportProducer`, `SentRecordVerifier`, `UnconfirmedImports`, `Marker`, `RecordSizeLimit`, and the `RowInsertion` of `compaction`.
`RejectionKey` is still decoded, since topics hold such records.

## States of e72d234

Finished states are read as they are. `KafkaImportMigration` converts an unfinished one when its file is imported again: it waits until
writers reach the state's end offsets, and refuses if the topic id changed or a `RESUME INGEST` came after the state. Nothing recorded
a resume that skips forward, so the resume now sets one table property.

**Wrong guess.** The plan refused every state with a pending transaction, and the first version did. Of three real imports that were
interrupted on e72d234, the one stopped with Ctrl-C had one, and its only remedy, `--import-id`, would have duplicated 314,023 rows.
The migration therefore reads that transaction's outcome from the old consumer group offset, with one admin call, and refuses only
if the offset has expired or is ahead of the state (a restore). After the upgrade, all three ended with 3,000,000 distinct rows.

Those offsets still pass if Kafka lost unsaved records without stopping a partition (N205). The first version gave up, because the state has
no start offsets or content. But the file is at hand: `SentRecordCheck` converts its sent records, and requires an equal row for each below the end
offsets, and one at each partition's last offset. That is one scan of the table, within the file's time range if it has a `time_column`, and 12 bytes for
each record. Rows that expired or were deleted, or an added column that the file has, give a false refusal.

## A copy that ends within its first record (N30)

The first version kept up to 4 KiB of the first record, because anything that answers "is this text a prefix of the record" for
every length reveals it byte by byte. A tester found an e-mail address in the catalog's backups after `TRUNCATE`, from a column that the table lacked.

The refusal needs no exact answer, only one without false negatives. A CSV row that is cut before its last required cell is already
an error, so `RecordOutline` keeps a hash of all that precedes that cell, and its length. A cut JSON record is an unterminated
object, which is never a row, so it needs only the length. The cost is a false refusal of a file whose only new row has no line
break and differs from a loaded first row by a shorter last cell alone; the error names the remedy. Hashes at lengths of 32, 64 and so on
were rejected without a trial: they leave the same gap below 32 bytes, and make each part guessable by itself. As before, whoever
reads the catalog can confirm a guess of a whole record, and now of a row without its last cell. States of e72d234 have no outline,
so beside a longer one of those, every file whose only new record may be cut is refused.

## TRUNCATE

A truncated table reported its files as "already loaded". Worse, a `TRUNCATE` between two parts gave "Saved 4000000" with 2,238,720
rows. `TRUNCATE` now stores a random id in its own commit. The id is a part of the states' keys, and each part's commit requires it, so a
running import starts again. The ingest coordinator deletes the earlier states. Deleting them in the statement instead was rejected: the command
would grow with the file count, and an appended file that registers concurrently would keep a state whose prefix is gone.

## Cost

`time bin/loglake import` on four cores of a busy machine (load 12 to 22), shared with a new local cluster with three blob nodes;
three alternating runs, in seconds. Counts and sums were equal in all runs.

| Input | e72d234 | Own files |
|---|---|---|
| 3 rows | 4.1, 4.3, 6.1 | 1.7, 2.2, 2.9 |
| 100 files of one row | 9.3, 8.7, 15.4 | 4.1, 4.0, 8.2 |
| 3,000,000 CSV rows of four columns, 113 MB | 16.0, 18.0, 19.4 | 14.7, 13.2, 15.6 |
| The same as JSON Lines | 9.3, 10.7, 12.3 | 5.1, 11.6, 6.5 |

- One thread now parses, sorts, encodes and uploads. Eight files were sent at a time before, and writers encoded them, so several
  large files on a host with many cores are probably slower now (not measured).
- Each part writes a catalog backup, whose cost grows with the catalog (not measured on a large one).
- An import does not slow down while compaction is behind, as writers do.
- Availability: it needs the object store from its own host, and a backup. It no longer needs Kafka, a writer or running partitions.
- Other tables and consumers of the topic no longer get the records.

## Values with two readings (U1, U8)

- Inferring the date order from other cells of the column was rejected: one mistyped `13/03` would silently swap every other date.
  `7,250` is read from its column's other values, as `1.250` already was.
- A tab-separated file is refused without `--format` only if all of its backslashes are escapes that an export writes. One `D:\logs`
  shows that they are text.
- JSON records still reject `8/23/2026`. A stream that accepted it would lose the first twelve days of each month.

## Independent test

All on separate processes, with exact counts and distinct ids, and 4 million rows for each fault.

- **No failure:** SIGKILL of the command, of two of three blob nodes, and of all catalog members; a restore; two imports of one file with
  its appended copy and `INSERT`s; a full blob store; a pause of 15 s with `catalog.upload_timeout=2s`; `DELETE`, both renames and `DROP COLUMN`.
  The statements, kills and restore also ran on MinIO.
- **Upgrade from e72d234**, after a clean stop, after SIGKILL and node by node, and its backup restored by this version: users, compacted files,
  rejected records, a dropped table, a stopped partition, and a finished and an interrupted import were exact.
- **20,000 random CSV files** through both versions' readers: no accepted value changed. Of the files without rejections, two kinds are
  now refused: possible escapes, and a file with one date or time column whose title is a date such as `8/23/2026`.
- `ClockStepTest` still killed Kafka, which an import no longer uses. It now steps the clock while the import retries a blob write.
- **Not tried:** a full S3 bucket, network partitions, TLS, and an upgrade with S3, three Kafka nodes or an external Kafka.
