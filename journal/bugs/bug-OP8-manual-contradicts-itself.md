# OP8: the manual contradicts itself and the product

**Found by.** Independent model testers, who listed the manual's promises and ran its functions.

**How it showed.** Eleven pairs of pages disagreed, and four promised forms of SQL are refused with `0A000`.

**Cause.** A change updated one page and not the others, or recorded a limit beside a promise that it breaks.

**Fix.** Text was corrected only where the code shows that it was wrong. A promise that the product breaks stays, as an open bug.

| Subject | Resolution |
|---|---|
| Exactly once, and a corrupt last batch in your own Kafka | Open: N149 |
| A restore keeps acknowledged DDL, and `DROP TABLE` on a full store | Open: [N395](bug-N395-restore-undoes-drop-on-full-store.md) |
| Cached rows without a replica, and streamed scans | Open: [CH16](bug-CH16-cached-rows-lost-after-compaction.md) |
| System tables under overload, and `system.queries` | Open: N137 |
| The wait of level-0 files | compaction.md states the delay of quiet tables, up to 17 minutes. |
| Dictionaries on the heap | They are in native memory. architecture.md names what the cache does keep on the heap. |
| Levels 0 to 2, or to 3 | The glossary and the storage format include level 3. |
| Permissions in your own Kafka | kafka.md includes those of an erasure. |
| Erasure in 12 minutes, and quiet topics | Both were true: a table with deleted rows is exempt from the late trim. kafka.md says so. |
| NaN through a `PATH` | The product was fixed with [OP4](bug-OP4-valid-parquet-values-refused.md). |
| `COPY` and cursors over HTTP | They never existed there. security.md lists them for SQL only. |
| `DISTINCT` and percentiles in windows, `RANGE` offsets over doubles, `try_cast` to `smallint` | Open |

**Test.** The three cases of `WindowFormTest` and `TryCastTest.returnsNullForAValueOutsideTheRangeOfSmallint` are expected to fail.

**Cost.** None.
