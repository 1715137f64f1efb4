# Bulk loads and large results

## Problem

A team could not bring its history: `import` refused Parquet, `COPY FROM` was `0A000`, and a transaction held its rows in memory, 5 million at most.
One thread encoded all of them. Large results cost 1.2 to 1.6 times DuckDB's CPU time.

## One write path

All three ways feed `format.RowInsertion`. It fills buffers of up to 32 MiB and encodes several at a time within a heap budget. Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Days | Each buffer is split by itself, at the nodes of compaction's day tree, into at most 8 files of 4,096 rows or more; after 512 files, not at all | A buffer for each day: shuffled input makes batches of a few rows, and late rows pin dictionaries. A file for each day of a buffer: a commit holds only 5 MiB of entries. |
| Parallel Parquet | The columns of a batch in parallel, rows in order, so progress stays one row index and `ImportState` is unchanged | Row groups in parallel: a file may have only one. |
| Decoding | parquet-column, which needs no Hadoop | Our own reader knows only the encodings that we write. |
| Conversion | Equal types convert by vector. Any other field, or a batch with a misfit, goes through `RecordConverter` as JSON. | A second set of rules. |
| A corrupt page | A first pass converts everything | One pass: the repaired file has a new digest, so its first rows would load twice. |
| `INSERT` | Files while the statement runs, on the coordinator. Statements under 2 MiB stay in memory and share a file. | Writing on the workers would scale further, but needs a new kind of stage. |
| `NUMERIC` in `CREATE TABLE AS` | Spill the result, find the scale, read it again | Running the query twice: it may be volatile. |
| Extra decimal places in `COPY` | An error, as in ingest | PostgreSQL rounds silently. |

## Rates

A quiet machine, with the command and a cluster of three blob nodes on the same 8 cores. DuckDB generated rows with the reference schema and similar distributions (37 bytes each, zstd);
30 million are six copies of the 5 million. Counts and sums equalled DuckDB's. Six runs, in seconds; the odd ones lack the export changes below.

| Way | 1,000 rows | 5 million | 30 million |
|---|---|---|---|
| Parquet import | 3.4, 2.5, 2.2, 2.3, 2.7, 2.3 | 11.7, 7.0, 7.0, 7.4, 7.3, 7.0 | 30.4, 21.8, 26.2, 21.7, 21.9, 21.1 |
| `CREATE TABLE AS` | 0.40 to 0.47 | 3.8, 3.4, 3.9, 3.6, 3.7, 3.6 | |
| `COPY FROM`, CSV from psql | 0.26 to 0.32 | 9.0, 6.8, 9.5, 7.4, 8.9, 8.0 | |

An import takes 4 µs of CPU time a row, so 8 cores allow 2 million rows a second; it reaches 1.4 million and misses that goal. In a profile of 5 million rows, the two decoding passes
took about 45%, the JIT compiler about 25% and encoding 19%. The next step is to decode levels and codes in blocks instead of through `ColumnReaderImpl`.

## Kills

Concurrent `COPY`, `INSERT` and `CREATE TABLE AS` of 1.5 million rows each, with SIGKILL of the only query, blob or catalog node: of 18, 8 were confirmed and whole,
9 unknown and absent, and 1 unknown and whole. Two imports of 60 million rows in 150 files were killed after a commit, one with its blob node, and resumed exactly.
The import meant for a catalog kill had finished before it. Not tried: pauses, partitions, S3, and files that Spark wrote (the Hadoop framing of LZ4 and two-level lists follow the specification only).

## Large results

Values were boxed and formatted as strings. `TextColumn` writes them into the message buffer.

| Measure | Before | After |
|---|---|---|
| `COPY` of 5 million rows to CSV, quiet: seconds | 14.4, 15.1, 14.7 | 5.7, 6.2, 5.9 |
| Its CPU seconds on the query node | 18.5, 19.4, 19.2 | 9.3, 9.9, 9.3 |
| `large_result` of `bench peers --scale 0.001 --cores 4`, over DuckDB; load about 80 | 0.57, 0.64, 0.41 | 1.05, 1.49, 0.94 |

The last row also includes other changes of the same hour, such as fewer shards. By step, on a busy machine, that `COPY` took 19.3 and 21.6 CPU seconds at first, and 11.7 and 12.6
without boxing, beside DuckDB's 8.2 to 8.6 for a CSV file. **Wrong guess:** removing the virtual calls too gave no measurable gain (14.5 and 15.2, beside 12.0 and 10.8).
An array for dictionary codes and presized buffers in `BatchCodec` (about 6% of a profile) were not timed by themselves. Sending a node's own task output through RPC still takes about 15%.

## Independent test

On a running cluster, without faults:

| Tried | Result |
|---|---|
| 18 Arrow types into 9 column types; 17 codec and encoding variants from pyarrow and DuckDB, by two imports at once; Hive escapes; truncated, empty and corrupt files | As documented, except for the cases below |
| `COPY FROM` beside PostgreSQL: boundary values, 500 generated inputs, and 30,000 rows in seven sets of options | Equal, apart from the documented type differences. A final backslash and an unclosed quote in the header are errors only here. |
| `COPY TO` of those rows in six time zones | The same bytes as PostgreSQL |
| 204 generated transactions with large inserts, `CREATE TABLE AS`, deletes and savepoints | Equal to PostgreSQL, but 127 ended early with `0A000` for reading a table after its DDL |

Two bugs had one cause: a field that could convert directly went through JSON. A NULL in a `NOT NULL` column made the other rows of its batch
store the `FLOAT` 0.1 as 0.1 instead of 0.10000000149011612, and rejected their NaN. A `PATH` column that read a text field removed the outer whitespace
from the text column of the same field. A direct conversion now takes precedence. NaN that a `PATH` reads from a struct is still rejected.

A symbolic link such as `latest` to a `name=value` directory gives its files another identity, so importing both paths saves their rows twice.
