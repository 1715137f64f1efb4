# Merging 451359f

451359f is one commit on 48cf409, with features and speed work. e72d234 continued from 48cf409 with bug fixes, some of them taken from 451359f.
The features (slices F1 and F2) are merged. The speed work (S1 to S3) is not.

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

Where both sides fix a bug, main's fix stays. Never take a whole file that main has changed. In the modules of F1 and F2, take single hunks of `git diff $BASE 451359f`.

## Merged

| Slice | Modules | Content |
|---|---|---|
| F1 | core, catalog, ingest, compaction, s3 | File changes for rows, renames, dropped columns, `PATH` columns, tables without a topic, `kafka_start`, `round_decimals`, erasure from Kafka |
| F2 | engine, sql, server, iceberg | `INSERT`, `DELETE`, `TRUNCATE`, `CREATE TABLE AS`, views, grants, cursors, `COPY`, JSON, recursive queries, funnel modes, console history; deletions in `bench faults` |

## Semantic conflicts

Git shows these as trivial hunks or not at all.

| Conflict | Resolution |
|---|---|
| Both sides used the same RPC names and compatibility version for different payloads | `query.run_task.v5`, `query.run_group_task.v4`, `COMPATIBILITY_VERSION` 2. Raise them again when a slice changes a payload, such as `QueryContext.Counter`. |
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
| Main's fixes are in classes that 451359f moved | Done for compaction's `MergeCandidates`; the rest is listed under S1 and S3. |
| Kernels ignore funnel modes | `FunnelKernel` and `FunnelBounds` decline a call with modes. |
| Erasure from caches is in `cache` | The manual promises no time for caches. |
| `MemoryPool.setCapacityBytes`; ring placement | Open: S3 and S2. |

## Left out for good

- `RESTORE TO SNAPSHOT` (`RestoreTable`, `Operation.RESTORE`, `restoredState`, `getRetainedTable`, `visitRestoredPaths`). It removed newer rows and kept their offsets, so they were never read again.
- Replaced by the transaction command: `ChangeFiles`, `WriteCommit`, `Leadership.isStatementBackupDue`, and the rewriting of `kafka_start`.
- Main has its own: log rotation and `NodeLauncher`'s `.out` file, the console's cancellation, timeouts and time parsing, `isRetentionUnchanged`, `CompactionService.peerMillis`.
- The rename of `Segment` to `IngestSegment`, and `CompactionPlanner.MAX_LOGGED_CAUSE_LENGTH`.

## Deferred

Only the engine and planner parts have a commit to revert. The order is S1 and S2, then S3.

### S1: format, cache, scan, slices

- Revert f769e1ba: `JoinInliner`, `SemiJoins`, `LookupNode`, `DistinctCountFusion`, `DistinctLongCount`, `DistinctTextCount`, `DistinctPairs`, `ConditionalAggregates`, `BatchCodec.tryEncode`,
  the `split_part` kernel, `Batches.encodeSmallText`, `Literal.equals`, the hash table changes, and `QueryContext`'s counters and `isCostly`. `FunctionCatalog` has changed since. Adapt `Fragmenter`.
- compaction: `MergeRunner.tryCopyInput` (`IndexRebuilder`); `CompactionPolicy.planSingleFileRewrite` and `computeMergeThreshold`, each with a method of `CompactionPolicyTest`.
- server: `ResourcePlan`'s memory budget and JVM options. sql: `ExplainReport`'s `pages` and `Path:` output.
- `cache.erasure_interval`, `CacheErasureTest`, the setting in `FaultCluster`, and the time for caches in changing-rows.md.
- Tests: `ConditionalAggregateTest`, `PruningTest`, and the `Path:` assertions of `CatalogBrowsingTest` and `TimeZoneClientsTest`.
- Remove the mode check of `FunnelKernel`. Keep `format`'s `RowInsertion`, which `INSERT` and import share.

The `scan` of 451359f never calls `reserveMemory`. These fixes of main must be written again in its moved or new classes:

| Commits | Main's classes | Test |
|---|---|---|
| 88feae19, 260d24cf | `AggregateKernel`, `FunnelKernel`, `CoveringKernel`, `ResultMemory` | `KernelMemoryTest` |
| ac683287, 4f9a67e5, 61e4c6aa, 7f8389af, fd3a87c6 | `RowStream`, `ExpressionFilter`, `SegmentBuilder`, `FunnelHistogram` | `KernelFallbackTest` |
| 61693179, a24102ad, c9412ea1, 86bbc1f4, 9519fdb4, 5e1c8d60 | `SegmentLoader`, `StoredDictionary`, `CodeFilters`, `Condition` | `GrowingDictionaryTest` |
| 28c11ba8 | `FileReaders`; also apply it to `StreamedColumn` and `ValueSearch` | `CorruptResponseTest` |
| 205224e3, 0901b25b, 52140082 | `KeyVariants`, interval sums; check the new grouping and top-N paths | `EqualKeysTest` |

### S2: rpc, blob

- Start from main's `blob`. Ring placement follows a property that `LayoutMaintainer` writes, and gives manifests up to 15 replicas. Catch-up, repair and
  [disk admission](blob-disk-admission.md) were written for three targets that depend only on membership.
- core: `AbsenceTracker`, `BucketRing` and its test, `BucketPaths`, `BackgroundSlowdown`, `Membership.findPropertyValue` and `Catalog`'s override, `ObjectStore.isLocal` (also in `ForwardingObjectStore`), `MANIFEST_SUFFIX`, `DataFile.withPath`.
- `BucketPaths` in `CheckpointWriter`, `CompactionJob`, `MergeWorker`, `MergeTask.createDeletion`, and the paths of `RowInsertion`, now also for imports.
- `RelayingRpcClient` in `ClusterConnection`, `withRelay` in `ClusterSessions`, `attachLocalService` in `Node`.

### S3: query, bench, workload, cli, bin, pom.xml, scripts

- `QueryService` calls `MemoryPool.setCapacityBytes`, but main's shares assume a fixed capacity (`StatementMemoryTest`, `PostgresServerTest`).
- Write 09a08a89 and 5e9c6bc7 again: `WorkerRouter`, `LayoutService`, inline replies (`QueryLifecycleTest`, `LayoutServiceTest`). Remove the mode check of `FunnelBounds`.
- `PlanExecutor.Request.sessionId` (81565f49); `Futures.startCancelable` and `FuturesTest`; `LayoutMaintainer`.
- catalog: `SettledFiles`, `ManifestStore.listFiles`, `ManifestReference.visitLiveFiles` and their use in `TableState` (`ManifestStoreTest`); hedging in `QuorumReader` (`QuorumReaderTest`).
- compaction: `BackgroundSlowdown` in `CompactionJob`, `CompactionPlanner` and `JobPlan.getMaxRunningTaskCount` (`runsTwoTasksOfAFinalMergeAtATimeWhileScansAreSlow`).
- server: the `warmup` package and its test; `server.warm_up_timeout` in `Node`, `LocalCluster`, `SecureServerTest` and `ErasureTest`; `ArchitectureTest`'s dependency on `format` and `cache`.
- `BlobMinorityTest`, and its promise in guarantees.md that cached and new rows stay queryable while all replicas of a file are down.
- The bench plugin (`CommandPlugin`, `lib/bench`, `ReleaseTest`), table profiles, varied queries (`PeakBenchmarkTest`), and the slow-node benchmark.

### Documents

Each slice takes its hunks of architecture, benchmark-tools, benchmarks, blob-service, cache, catalog, compaction, configuration, funnels ("Execution"), guarantees, operations,
scan-kernels, sizing, sql and storage-format in `docs/`, and of the `peak-*` images. The pages aggregates, pruning and glossary are absent.
`git diff --name-only --diff-filter=A HEAD 451359f -- journal` lists the absent journal files; general-funnel-kernel.md also has the design of the merged funnel modes.
The journal files benchmark-design, fan-out, lookups and promise-check lack sections.

## Review of the result

Every line that either side had added over the base was searched in the merged tree, and the absent ones in the modules of F1 and F2 were read.
41 test method names of e72d234 are gone; each was renamed, replaced or deleted with its code on purpose.

One fix had been lost, because no test guarded it. e72d234 counted and reserved the digits of all numbers in a cast to `jsonb`; `JsonText` limited each container by itself.
2.8 MB of nested arrays of `1e900` exhausted a heap of 400 MB, where e72d234 refused them. The limit now covers the whole value (`JsonTextTest`).
Main's tests therefore do not prove that a slice keeps main's fixes: compare the lines too.
