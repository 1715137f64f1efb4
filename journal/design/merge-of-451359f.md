# Merging 451359f

451359f is one commit on 48cf409, with features and speed work. e72d234 continued from 48cf409 with bug fixes, some of them taken from 451359f.
The features (slices F1 and F2) were merged first, and the speed work (S1 to S3) once the known losses and wrong answers were fixed.

## The base

`git merge` does nothing, because 451359f is an ancestor. A base on main silently reverts that commit's own fixes.

| Base | Files / hunks in conflict | Java lines of main lost | Test methods lost |
|---|---|---|---|
| 48cf409 | 328 / 1,054 | 0 | 0 |
| 9a6a0e0a, on main | 252 / 442 | 2,088 | 30 |
| 48cf409 plus the lines that e72d234 and 451359f changed alike (chosen) | 196 / 424 | 0 | 0 |

The chosen base, `$BASE` below, is a generated commit (828f6e28) on no branch. Without it, 48cf409 is as safe and has more conflicts. To merge some paths:

```sh
git cherry-pick -n "$(export GIT_INDEX_FILE=$(mktemp -u); git read-tree $BASE
  git reset -q 451359f -- PATH...; git commit-tree -p $BASE -m slice $(git write-tree))"
```

Where both sides fix a bug, main's fix stays. Never take a whole file that main has changed. For a module that is already merged, take single hunks of `git diff $BASE 451359f`.

## Merged

| Slice | Modules | Content |
|---|---|---|
| F1 | core, catalog, ingest, compaction, s3 | File changes for rows, renames, dropped columns, `PATH` columns, tables without a topic, `kafka_start`, `round_decimals`, erasure from Kafka |
| F2 | engine, sql, server, iceberg | `INSERT`, `DELETE`, `TRUNCATE`, `CREATE TABLE AS`, views, grants, cursors, `COPY`, JSON, recursive queries, funnel modes, console history; deletions in `bench faults` |
| S1 | format, cache, scan, slices; parts of engine, sql and compaction | Secondary indexes, derived columns, general kernels, inlined joins, erasure from caches |
| S2 | rpc, blob | Ring placement, local reads, relays, message coalescing |
| S3 | query, bench, workload, cli; parts of catalog and server | Routing around slow nodes, scheduling, warm-up, table profiles and varied queries |

`cache`, `scan` and `query` do not compile apart, so S1 and the `query` part of S3 were joined on one branch. The plan had them in sequence.

## Semantic conflicts

Git shows these as trivial hunks or not at all.

| Conflict | Resolution |
|---|---|
| Both sides used the same RPC names and compatibility version for different payloads | Raised with the features and again with the speed work: `query.run_task.v6`, `query.run_group_task.v5`, `COMPATIBILITY_VERSION` 3. |
| Both rewrote `computeParsingFingerprint` | Main's `fieldCount * 16`, plus terms that are 0 for every table of e72d234. |
| Copies of `Column`, `UserAccount` and `TableState` dropped the other side's fields | They keep both sets. Users are stored in format 2. |
| Two JSON models | A type domain for JSON; `real`, `smallint` and `char` stay declared types ([json-values.md](json-values.md)). |
| Renames, column drops, views and grants were unfenced commands | All are in `DefinitionBatch`; `DefinitionValidator` is gone ([atomic-writes.md](atomic-writes.md)). |
| `CREATE TABLE AS` created its table outside the batch | `CommitTransaction` has the DDL and the files ([transaction-command.md](transaction-command.md)). |
| Row changes returned before a backup | They wait for one, and a restore refuses earlier transactions. |
| Start positions are keyed by table name, which a rename changes | The batch moves `InitialOffsets`, which also holds `kafka_start`'s offsets. |
| `TableVerifier`; `TRUNCATE` lists no files | It accepts partition -1 and reused offsets. `TableUpdate` treats a truncation as removing all files, like a drop. |
| Grants found users by name | They use main's user identities, also in HTTP, Iceberg and S3. A `REVOKE` fences a running commit. |
| Cursors and `COPY` bypassed cancellation, idle timeouts and response limits | They use `OpenQueries` and `BackendWriter.writeRowMessage`. |
| Main's fixes are in classes that 451359f moved | Written again there, and extended to its new paths: result memory, splitting of wide text, inlining limits, corrupt responses ([cache-memory-limits.md](cache-memory-limits.md)). The `CodeFilters` race and `Condition`'s digest have no counterpart in the new design. |
| Kernels ignored funnel modes | They declined such calls until S1, whose kernel runs them. |
| Erasure from caches is in `cache` | Merged with S1; until then the manual promised no time. |
| `MemoryPool.setCapacityBytes` against fixed shares | The limits follow the capacity ([query-memory-after-the-merge.md](query-memory-after-the-merge.md)). |
| Ring placement against catch-up and repair | [blob-ring-and-durability.md](blob-ring-and-durability.md) |

## Left out for good

- `RESTORE TO SNAPSHOT` (`RestoreTable`, `Operation.RESTORE`, `restoredState`, `getRetainedTable`, `visitRestoredPaths`). It removed newer rows and kept their offsets, so they were never read again.
- Replaced by the transaction command: `ChangeFiles`, `WriteCommit`, `Leadership.isStatementBackupDue`, and the rewriting of `kafka_start`.
- Main has its own: log rotation and `NodeLauncher`'s `.out` file, the console's cancellation, timeouts and time parsing, `isRetentionUnchanged`, `CompactionService.peerMillis`.
- The rename of `Segment` to `IngestSegment`, and `CompactionPlanner.MAX_LOGGED_CAUSE_LENGTH`.
- Where both sides had a limit, main's stays: withheld rows, broadcast size, and the blob reserve, which a last replica may use (so `leavesSpaceForNewObjectsWhenRepairing` is not taken).

## Bugs of the speed work

Found while main's rules were applied to its code. Each is fixed and has a test.

| Class | Bug |
|---|---|
| `HashedValues` | Equal but not identical group values (0 and -0, `1 month` and `30 days`) replaced each other across groups. The kernel now declines on meeting such a pair. |
| `ConditionalAggregates` | It moved a failing subquery column out of its guard, and lost `ELSE 0` beside -0. |
| `SemiJoins` | It replaced a right key by an equal but not identical left one. |
| `CoveringKernel`, the funnel kernel | Results were released from the memory account before they were read. The plan's "never calls `reserveMemory`" was misleading: kernel state was accounted. |
| `ValueSearch` | It fetched a run of wide rows in one request of 36 MB. |

A first attempt measured text through `SegmentReader`, which reopened a streamed column and so loaded it early.

## Review of the result

After F2, every line that either side had added over the base was searched in the merged tree, and the absent ones in the modules of F1 and F2 were read.
41 test method names of e72d234 are gone; each was renamed, replaced or deleted with its code on purpose.

One fix had been lost, because no test guarded it. e72d234 counted and reserved the digits of all numbers in a cast to `jsonb`; `JsonText` limited each container by itself.
2.8 MB of nested arrays of `1e900` exhausted a heap of 400 MB, where e72d234 refused them. The limit now covers the whole value (`JsonTextTest`).
Main's tests therefore do not prove that a slice keeps main's fixes: compare the lines too.

### After the speed work and the restructuring

The search was repeated at 916eebb3, ignoring paths, imports, modifiers, whitespace and lines under 8 characters. A line counts as present if any file has it,
so the search misses a lost line that also occurs elsewhere.

| Side | Added lines | Absent: product, tests, other | Added test methods | Absent names |
|---|---|---|---|---|
| f62f3389, before S1 | 41,396 | 893, 138, 227 | 777 | 3, replaced with their code |
| 451359f | 37,610 | 1,529, 128, 383 | 261 | 9: five renamed or replaced, three kept without `RESTORE`, one left out above |

The absent Java lines other than comments were read, and the doubtful ones traced to their counterparts. No fix, feature or test was found lost.
The ported tests are as strict as before. A search for unused declarations and repeated blocks found only `SegmentReader.isShortLived`, now removed.
451359f's measured results and charts for `benchmarks.md` were not in the manual.

One new path lacked main's text limit: a column derived from cached inputs read 4,096 rows or more at once, whatever their width.
It now divides them by text bytes (`DerivedColumnTest`, which saw a batch of 20 MB before). Attempts to end a node through it failed.

Two query nodes of 1.0, 1.4 or 3.4 GiB then ran from the release archive, on a heavily loaded machine. One table had 10 million rows, 7 million of them with one key; others had rows of 800 KB.
No node exited, and the memory accounts returned to 0. The 15 answers that were compared with DuckDB's were equal.

| Trial | Result |
|---|---|
| Up to 24 clients: cold scans of the hot key, exchanges, joins, cohorts, top lists, distinct counts, wide text; also with a `MEMORY LIMIT` of 16 MiB | An answer, `53000`, `53200` or the 30 s timeout. A node of 1 GiB peaked at 908 MiB resident. |
| 571 queries with a cancellation or a timeout within 1.5 s | Those that it interrupted ended within 0.6 s. |
| 1,016 lookups while a query node or a blob node was paused | All right, within 0.9 s |
| SIGTERM before and during the warm-up | Exit within 0.3 s |
| `DELETE`, then SIGKILL and a restart of the query nodes, with an erasure interval of 10 s | The value left both cache manifests within a minute. They hold dictionaries in Base64, so a plain search finds nothing. |
| `loglake demo` on 2 cores | 2.1 GiB resident; all 480,524 records saved |

Not followed up, and not compared with e72d234:

- 24 concurrent cold lookups, each with another key list that included one key with 190 MB of text, all reached the timeout on nodes of 1.4 GiB, with a nearly full heap. Builds for lookups reserve no `LoadMemory`.
- `count(DISTINCT)` over 1 GB of text spilled, and did not finish in 30 s there.
