# N203: a `bytea` value from a window function was sent without its encoding

**Found by.** An independent model tester, clients and connectors.

**How it showed.** `first_value(payload)` over `system.rejected_records` returned raw bytes in the text format, which psycopg unescaped to
other bytes.

**Cause.** `RowEncoder` copied every dictionary entry, as if only text had dictionaries.

**Fix.** Dictionary entries have the same condition as plain values.

**Test.** `IngestCommandsTest.importsFilesAndReportsRejectedLines`.

**Cost.** None.

**Retest** (independent model tester, query execution). The finder's script gives equal bytes in the text and binary formats for all four
statements.
