# Millisecond timestamps and Iceberg

Iceberg's specification requires microseconds in Parquet, and data files hold milliseconds. With a time filter,
Iceberg's Java reader (1.12) returned 0 of 48 rows and no error. It converts the values by the column's Parquet
annotation, but its row group filter compares the footer's bounds with a microsecond literal as they are. pyiceberg
converts both, which hid the fault.

| Option | Assessment |
|---|---|
| Write microseconds | Follows the specification, but existing files stay wrong until all are rewritten. Deltas grow by 10 bits before compression, and every read divides. Not built. |
| Write no timestamp bounds | Existing files stay wrong, and DuckDB and Arrow lose pruning. Not built. |
| Scale the bounds when serving | Readers that honor the annotation would then skip matching rows. Not built. |
| Convert the pages when serving | Sizes and offsets change, so a manifest would need every file converted first. Not built. |
| Omit the bounds when serving | Chosen: 48 of 48 rows, also from a file of 48cf409. |

The S3 endpoint serves a shorter footer behind zero padding, so sizes and page offsets hold. It costs two small reads
for each file, which are cached. Clients still skip files by the manifest's bounds of the time column, which are in
microseconds, and a file has one row group. Pruning by other timestamp columns is lost.

Declaring a column `timestamptz` in the Iceberg schema alone failed: the Java reader takes the value's class from the
Parquet annotation and threw `ClassCastException` in its filter. A column can become `TIMESTAMPTZ` after its files
were written, so the served footer takes `isAdjustedToUTC` from the current schema.
