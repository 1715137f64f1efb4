# DELETE selects row ids and rewrites their files

## Problem

A data team could not adopt LogLake without erasing a user or a bad batch. The bytes must go, the scan path must not get slower, and compaction replaces files all the time.

## Options

Only the last of each table was built. The others were rejected by reasoning, not by measurement.

| Removing the rows | Outcome |
|---|---|
| Deletion vectors | Quick commits. But every kernel, index and Iceberg reader would have to apply them, and erasure needs the rewrite anyway. |
| Send the predicate to the writers | No row limit. But it allows no subquery or join, so no list of users in a table, and writers would read every candidate file without the caches. |
| Select row ids with an ordinary query, and rewrite their files at commit | Any condition works, the count is known before the commit, and `ROLLBACK` is free. Ids take 56 bytes a row, hence the limit of 10 million. |

An id is the source partition and offset, which follow a row through compaction. They repeat after a topic is re-created, so it also has the arrival time, and the time and bucket, which select the pages to search.
The coordinator turns ids into row positions, and a merge task gets only a bitmap. Sending ids would have sent nearly all of them with every level-0 file.

| Concurrent compaction | Outcome |
|---|---|
| A table lock | Level-0 files would pile up during a long `DELETE`, and ingest would slow down. |
| Optimistic commits alone | Correct, but one rewritten file voids a merge of up to 4 GiB, so frequent erasures could starve compaction. |
| Optimistic commits and advisory file reservations | `DELETE` waits for a running merge, new merges skip its files, and after a conflict it handles only the new files. |

## Cost

20 million rows of `bench peak backfill --scale 0.001` in 14 files, written by 48cf409. One node of each role shared 4 cores on a loaded host. The scan groups all rows by `event_type` with a distinct count and a sum;
it took 998 ms cold, and 40 ms warm (median of 30). Each statement ran once, from psycopg.

| `DELETE` | Rows | Files | MiB rewritten | Seconds | First scan, ms | Warm scan, ms |
|---|---|---|---|---|---|---|
| One user, the writer's first task | 80 | 1 | 64 | 6.4 | 191 | 45 |
| One user | 59 | 1 | 115 | 4.2 | 123 | 44 |
| One user | 32 | 1 | 65 | 3.1 | 104 | 35 |
| 1,000 users | 57,380 | 14 | 588 | 23.6 | 132 | 40 |
| 10 of 167 minutes | 1,193,289 | 5 | 239 | 10.9 | 114 | 38 |
| Every fourth row | 4,715,513 | 14 | 562 | 26.2 | 97 | 44 |
| All rows: refused | | | | 1.0 | 39 | 35 |

The time follows the rewritten bytes, at 21 to 27 MiB/s for one task at a time, and not the rows. A single-row `INSERT` took 38 to 55 ms, and a cohort of 214,696 users 0.7 s.

## What kept deleted bytes

- **Cache dictionaries** only grow, and the manifest stores them. Emptying them at each `DELETE` would make all nodes reload at once, and a query on a retained snapshot would refill them.
  Each node instead empties them at its own phase of `cache.erasure_interval`, until the earlier snapshots have expired. The effect of that reload on p99 at peak load is not measured.
- **Kafka** frees only closed segments, and trimming keeps the last record, so an idle topic kept its records for ever. Time retention would also delete unsaved records. An aborted transaction closes the segment and becomes no row.

## RESTORE

Garbage collection assumed that a removed file never returns. It now excludes the objects of restored tables, in both collectors. Rewinding the source offsets was rejected:
LogLake trims its topics after minutes, and snapshots last an hour.

The statement, built in 451359f, was then left out: it removed the rows saved since the snapshot and kept their offsets, so they were never read again.
`INSERT ... SELECT` from a pinned snapshot undoes a `DELETE` without that loss. The erasure of cache dictionaries is also only in 451359f until its cache is merged,
and the manual promises no time for caches.
