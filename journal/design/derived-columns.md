# Derived columns

## Problem

Map values and expressions had no codes and no indexes. A query on one map key cached the whole map, and one on a URL's path cached 65 bytes a row.

## Options

| Option | Result |
|---|---|
| Teach each kernel about maps and expressions | Needed anyway for expressions with fresh literals, but it evaluates them again in every query. |
| Cache the result as an index block, built by the scan that needs it | Not built. Indexes are not prefetched, merged or warmed after compaction, and building one needs the wide input in the cache. |
| **A column with its own field id that the loader computes from pages** | Kept. Codes, indexes, prefetch, merges and eviction work unchanged, and kernels see only columns. |

A map key is derived at its first use, because that costs no more than loading the map. Any other expression waits for its third query.

## Details that mattered

- An expression can fail on a row that the query does not select. The column is then marked as failed, the kernel declines once, and later queries evaluate it on their own rows.
  Scans that stream rows cannot start again, so they use only map keys.
- "Third use" counted threads, not queries: on a node with three or more cores, one query started index builds and a prefetch of its columns over the whole table.
  The threads of a task now share one identity.
- A column's state is held by a weak key, so a cursor that outlives the column's expiry still works.

Its gain was not timed alone; the varied shapes in [benchmarks.md](../../docs/internals/benchmarks.md) include it.
