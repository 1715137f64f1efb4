# Exactly-once import

The Kafka protocol below was replaced: [import-commits-its-own-files.md](import-commits-its-own-files.md).

## Problem

Ctrl-C during an import of 3,000,000 rows saved 535,678, and the same command then made it 3,535,678. The importer was a
plain producer, and nothing recorded what it had sent.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A progress file, or a catalog property, after each flush | A kill between the flush and the write repeats a chunk. Two runs do not fence each other. |
| One Kafka transaction per file | It cannot resume, holds back live producers for the whole import, and fails after the broker's 15-minute limit. |
| Read the topic back to find the last record sent | Topics are trimmed. |
| Writers drop repeats by a record header | It adds work to the hot path, and state to every checkpoint. |
| The importer writes and commits Parquet itself | A second commit path, and rows without source offsets. |
| Short transactions that carry their progress as a group offset | Kafka expires group offsets after 7 days by default; a loaded file would then load again. |
| The same, with the progress in the catalog too | Chosen. |

## Protocol

The key is the table, `--import-id` and the SHA-256 of the decompressed bytes. It also gives the transactional id.

1. `initTransactions` fences every earlier run and ends its transaction.
2. Each second, the run adds a marker (transaction count, next record) to the transaction as a group offset, writes the
   progress to the catalog as pending by compare-and-set, commits, and writes it as committed.
3. A run that finds pending progress takes it if the marker equals it, and drops it otherwise. A marker that is ahead of
   both means that the catalog was restored; the marker wins.

A run first commits a marker without records. So a missing marker beside pending progress always means expiry, and the
import stops with an error instead of guessing. A fenced run watches the catalog and takes over only if progress stops.

Two cases would have made "already loaded" a trap. A log file that has grown has a new digest, so the digest is also
computed at the length of each earlier import. And a file whose records were rejected for a wrong `epoch_unit` could never
be loaded, so the progress has a compressed bitmap of rejected records.

`FileImporterTest` fails a run, or runs a second one, around the catalog writes. By hand, on three Kafka nodes with
3,000,000 CSV rows: SIGINT then SIGKILL then a resume, three concurrent runs, and a broker killed mid-import each added
exactly 3,000,000 rows.

## Cost

Single runs of `time bin/loglake import` on a busy machine, with a local cluster of one Kafka node:

| Input | Plain producer | Transactions |
|---|---|---|
| 3,000,000 CSV rows of four columns | 24.3 s | 23.5 s |
| 100 files of one row | 6.4 s | 10.4 s |

Sending one file at a time took 42 and 45 s for the 100 files (three Kafka nodes; the plain producer took 7.2 s there),
so eight are sent at a time.

The converter's new rules add one scan of null flags per group, and only in tables without a NOT NULL column.
`HotPathBenchmark 2 15`, alternating on a busy machine, parsed in 272, 354 and 340 ns a row before and 503, 346 and 327 after.

## Guesses in CSV

- The header was the line that named the most columns, so a second, wider header hid the rows above it. It is now the first
  line that qualifies, and a line above it that converts as a row is an error.
- Two stray quotes in one column are valid RFC 4180. Cell counts cannot tell them from an address with a line break and a
  comma, so the lines are run through the converter: if two of them are valid rows, the file is ambiguous.
- `_id` does not match `id`. With all underscores ignored, the string key of a document export would land in a numeric `id`.
- `{}` was rejected at first as matching no column. It is how producers that omit null fields write a row of NULLs.
