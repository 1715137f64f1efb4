# Memory limits in the merged cache

e72d234 added limits to a cache whose sorts and key ordinals were on the heap. 451359f moved both to native memory, and added three ways to read a file:
streamed columns, value searches and dense pages. Each limit had to be kept, replaced or extended. None of the choices was timed.

| e72d234 | Merged | Why |
|---|---|---|
| Key ordinals share a fifth of the heap; beyond it a kernel gets `OUT_OF_MEMORY` and the engine answers | `KeyOrdinalBudget`: half of the native limit, with the same fallback | 451359f only evicted whole numberings every 5 s. One growing numbering could take all native memory, and then every load failed with `53000`. A limit at the eviction weight, a quarter of the tier, would send scans to the engine that fit well. |
| A sort takes 100 bytes a row, plus four copies of a text key; this sizes segments and reservations | 100 bytes still bound a segment's size. A build reserves 24. | The sort now holds one batch of keys, and text keys are native. Only a hot key needs arrays for the whole segment. Reserving 100 would cut the number of concurrent loads about threefold. Concurrent builds of hot keys can exceed their reservations. |
| `checkPinnedBytes` before each load | Removed | `BlockMemory` refuses at each allocation with the same error, after evicting and waiting. |
| A full dictionary is not restored | It is not stored | Same effect, smaller manifest. |
| Batches are divided by their text bytes | Also for `StreamedColumn` | It has no offsets before it decodes, so it estimates from the file's width and from its pages' row counts. |
| A lookup in a file with a run of wide rows loads the file's parts | So does a value search with over 128 matches | The matches form one segment, which fetched the whole run in one request. Refusing all searches there would make id lookups in wide tables scan them. |
| A reader that decoded corrupt bytes is closed | Also after dense pages, map pages and embedded index files | These decoded past `FileDecoder`, so a level-0 file's page cache would have kept a corrupt response. |

The disk tier of e72d234 has layout version 1, and this one 6, so it is discarded. Data files keep version 1: the secondary indexes follow the old directory.

## Check on a cluster

e72d234 imported 500,000 rows, filled its disk caches and stopped. The merged build discarded them, and then gave SQLite's answers to 261 queries around imports, compaction,
a transaction and its rollback, DELETE, TRUNCATE, and columns that were renamed, dropped and added again. A deleted value was in two cache files before the DELETE and in none after the erasure.

Only read, not run: a catalog restore skips a billion snapshot ids and a range of field ids, and cached sets are keyed by file paths, so no block gets a new meaning.
