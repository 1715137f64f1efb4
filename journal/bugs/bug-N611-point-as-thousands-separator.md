# N611: `1.250` in a German CSV file was stored as 1.25

**Found by** an independent model tester (clients).

**How it showed.** `1;12,50;980` and `2;20;1.250` without flags rejected the first row and stored 1.25. Without the comma, there was no message. `--decimal-comma` refused the file.

**Cause.** `CsvNumbers` looked for the decimal mark only in the same column.

**Fix.** The whole file counts. Without a flag, `1.250` is refused if another column has a decimal comma and its own has no certain decimal point, or if the separator is the semicolon and no
column has one. With `--decimal-comma`, a decimal comma in any column supports 1250.

**Wrong guess.** Letting the semicolon support `--decimal-comma` would bring back [A23](bug-A23-ambiguous-csv-values.md). A file without any comma still needs its thousands separators removed.

**Test.** `CellFormatTest`: `refusesAPointThatMaySeparateThousands`, `readsAPointBeforeThreeDigits`.

**Cost.** A semicolon-separated file whose only fractions are like `1.250` needs `--decimal-point`.

**Limit.** With any other separator and no decimal comma, `1.250` is 1.25: the file equals an English one.

**Retest** (independent model tester, ingest). About 60 exports of pandas, R, DuckDB and psql load as before or get advice that works, except N760.
