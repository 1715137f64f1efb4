# WA15: `COPY` stored other text than PostgreSQL

**Found by.** An independent model tester.

**How it showed.** With `ENCODING 'LATIN1'`, `caf\xc3\xa9` became five characters. `a\.b` became `a.b`. A last CSV row `\.` without a line break was dropped.

**Cause.** Escapes were removed before the bytes were decoded; PostgreSQL converts to UTF-8 first. `\.` was read as any other escape, and as the end marker wherever it was a whole row.

**Fix.** `CopyDecoder` converts each row to UTF-8 first. `\.` within a line of text is `22P04`. In CSV, only a complete line is the marker.
PostgreSQL 15 also refuses `a\.b`, but silently drops the marker of `a\.` at the end of a line; that is refused too.

**Test.** `BulkLoadTest.readsEscapesAndEndMarkersAsPostgres`.

**Cost.** Data in another encoding is copied once more and reserves three times the memory. An undecodable byte names its line, but no column.

**Retest** (independent model tester, fields and import). 75 cases stored no wrong value.
