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
| `DISTINCT` and percentiles in windows, `RANGE` offsets over doubles, `try_cast` to `smallint` | The product was fixed; see below. |

The engine could already apply `DISTINCT` and a percentile to a frame, and only the binder refused them. A frame does not use the partitioned
distinct count, which visits all its values for each result. An offset over doubles travels as its bits, and follows PostgreSQL for NaN and infinities.
`try_cast` converts to `integer` and then turns a value outside 16 bits into NULL.

**Test.** `WindowFormTest`, `TryCastTest.returnsNullForAValueOutsideTheRangeOfSmallint` and `statements.sql`. On a cluster, 500 random frames over doubles and 85 casts
equalled PostgreSQL 15. It has no `DISTINCT` or percentile in windows, so 464 of those were compared with its correlated subqueries; they differ only in the choice between 0 and -0.

**Cost.** A frame with `DISTINCT` is recomputed whenever its start moves. Aggregates whose result lists its values in order stay refused with `DISTINCT` or `ORDER BY`, as the manual now says.

**Retest** (independent model tester, SQL). 1,025 window queries equaled PostgreSQL, and seven over 2 million rows at 64 MiB equaled DuckDB. A running percentile is quadratic in its distinct values.
