# Numeric, interval and array columns are stored as text

## Problem

Tables had no `numeric`, `real`, `uuid`, `json`, `interval` or array column. `CREATE TABLE AS`, which is how dbt builds every model, guessed instead:
a quotient became a double (12191.460000000021), and a sum got the largest scale of its values, so a later 10.55 was refused. The guess needed a provenance analysis in the binder and a spool of all rows.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| 128-bit decimals and Parquet lists | Native types in Iceberg, and faster scans. But each needs a vector, encodings, checksums, merges and cache blocks, and no fixed scale holds an unconstrained `numeric`. |
| A binary encoding in a byte column | Other engines could not read it. |
| PostgreSQL's text in a column of kind `VARCHAR` | The format, compaction, caches and Iceberg endpoint are unchanged. The binder adds one function above the scan, and writes format each value. |

`uuid`, `json` and `jsonb` already are text in the engine, so reading them costs nothing, and a `uuid` can be the bucket key. A `real` is a double that was rounded on its way in.

## Cost

2 million distinct values, on one node of each role that shared 3 cores of a loaded host. The scan is the median of 7 warm runs of an aggregate in 10 groups. `COPY` of 500,000 rows ran once.

| Column | Aggregate | Scan, ms | `COPY`, s |
|---|---|---|---|
| `DECIMAL(18, 2)` | `sum` | 88 | 0.55 |
| `NUMERIC` | `sum` | 158 | 0.35 |
| `REAL` | `sum` | 87 | 0.34 |
| `TEXT`; `UUID` | `count(DISTINCT)` | 741; 768 | 0.28; 0.60 |
| `JSONB` | `sum` of a field | 1,096 | 0.57 |
| `INTERVAL` | `sum` | 259; 2,127 with the parser of literals | 0.81 |
| `BIGINT[]` of 3 | `sum` of an element | 646; 1,088 with the parser of literals | 0.99 |

Importing a million JSON records with a `numeric`, a `uuid`, a `jsonb` and a `text[]` column took 23 s of CPU time, and 9.4 s with `DECIMAL` and `TEXT` columns instead.
Such records are converted one at a time, because their text can grow past the limit of a row.

## A wrong guess

That the formatter and the parser of arrays were inverses. The parser trimmed every Unicode space, and the formatter quoted only ASCII ones, so an element of one em space was stored as unreadable text.
`StoredValuesTest`, which stores and reads extreme values of each type, found it.

## Generated tests

`FieldMappingTest`, `GeneratedHistoryTest`, `HiddenValueTest` and `GeneratedPrivilegesTest` run with each of these types. They found one bug: a `PATH` into a CSV cell gave a JSON column a number as a string,
because the value was read as text. It is now read as JSON.

A `uuid` was compared with text as text, so an upper-case value from JDBC's `setString` matched nothing. The text is now cast. A text column beside a `uuid` constant is not:
drivers send such parameters for text keys, and a cast would lose the key's index and fail on other text.
