# Open leads

These were seen once or only read. None has a test.

| Area | Lead |
|---|---|
| Kafka | After crashes of all nodes, librdkafka sometimes fails with an out-of-order sequence or "invalid state". Its resends under a new epoch are [WA19](../bugs/bug-WA19-producer-resends-after-timeout.md). |
| Kafka | A partition showed `stalled` in 2 of 11 elections although every row was saved. N185 is untested after Kafka has deleted old metadata segments. |
| Kafka | With one controller and two of three disks lost, both emptied nodes need `kafka.accept_data_loss`. The manual describes only three controllers. |
| Kafka | N149's probe may stall a single replica whose previous batch was compacted away. Fetching by topic id is untested with stripes and with Kafka before 3.1. |
| Import | N133's marker may exceed a lowered `offset.metadata.max.bytes`. Adding a header to a partly imported file makes it a new file. |
| Catalog | With one member down, N87's resignations raised statement latency to 13 s. A 196 MiB catalog spent 15 s in full collections. |
| Catalog | Each dropped table leaves two properties and seven metric series of a writer. |
| Query | `GROUP BY` on 2.5 GB of wide keys took over 150 s on a busy machine. Wide arrays get `53200` at limits of 16 to 32 MiB. |
| Kafka | A topic in message format 0.10 had duplicates in two of three runs, probably resends of a producer without idempotence. A clone with copied Kafka disks may contact the original's controllers. One hang like N210 is unexplained. |
| Kafka | A rolled-back controller of three halted once during a restore, probably through N204's gap. No record was lost. `CREATE TABLE` gets `58030` for seconds after a clone's restore. |
| Memory | SQL clients that pipeline small statements without reading each hold up to 256 KiB outside N214's limit. A canceled checkpoint releases its budget while its encoder may still run. |
| Import | An admin call that spans both a backward clock step and a broker failure may still hang (N216). |
| Kafka | A gap while replication rises from one to three may wait forever. Malformed `quorum-state` on two controllers makes both wait. |
| Ingest | A deposed leader's end offset could lower `freshness_ms`. |
| Restore | `system.ingest_partitions.next_offset` goes back during a replay. |
| Blob | In one run with three of seven disks rolled back, no node became ready, perhaps because those three held the newest backup. A process on the wrong bucket stays ready. |
| Kafka | A history of 431,480 records and 26 faults at ee982789 stored one record of a librdkafka producer twice. It was in flight for 12.6 s during a power loss and a clock step, beside an out-of-order sequence error, which fits WA19. The record has no offsets to prove that. |
| Kafka | With over 4,000 deletions in a node's metadata log, `publishDeletions` can evict newer ones. On a full disk with earlier damage, `deleteTrimmedSegments` keeps the size lists, so the next start may report trimmed segments as lost. |
| Compaction | `SpareCapacity` counts draining nodes as usable: beside a full node of their zone, a daily merge was admitted and failed. A nearly full node that is down is not excluded, so repair could fill it later. Level-1 files of a few very wide rows stayed at level 1. |
| Restore | One `DELETE` 0.2 s after `restore --clone` got `40001` ("may have been collected as an orphan"). Under heavy load, tables gave `58030` for 50 to 90 s after a restore. A rolled-back catalog lists decommissioned blob nodes, and a plain restore was then refused. |
| Catalog | With a relay isolated and the leader killed, under heavy load, one statement failed after 24 s instead of 20. |
| SQL | Below `LIMIT 0`, subqueries in the arguments of `generate_series` or of an inner `LIMIT` still raise errors. With 60 concurrent readers, `system.queries` omits healthy nodes that miss its 3 s. |
| Query | Above 32 MiB, `StreamedColumn.releasePages` resets a window to 128 rows, which may slow scans of many files. On an overloaded S3 server, scans took up to 240 s. |
| Clients | pyiceberg's `i != 4` returns NULL rows of an added column, unlike Spark and SQL. Duplicate keys count toward a record's 40 MiB of `PATH` copies. |
| Ingest | Healthy compacted topics briefly report `stalled` with "The transaction index is corrupt". An in-sync third replica whose reads hang could cost each vote three timeouts of 10 s. `RESUME INGEST` failed with `58030` beside other DDL. |
| Local cluster | A paused node escapes the version check. After the TLS files move, a partial `cluster start --set` fails on the old paths. |
| Cache | The heap limit of cached columns (N970) is checked once a second, and omits the segments of lookups and each segment's four structure entries. A drop also removes the table's disk blocks, so its rows then need their replicas, and the node may report itself warm. `RepeatableScan.estimatePlanBytes` omits scan columns and aggregate calls. |
| Restore | An emptied catalog was used with a blank blob disk, and the original disk returned under the same node id. `catalog restore`, without step 1 of its procedure, then failed with "No admitted blob disk stored the object". |
| Retention | Rows that a table without `retention` accepts from a slow clock can have the last commit's time, which matters if it gets a short `retention` later. While a slow clock makes checkpoints wait, `system.ingest_partitions` blames the writer. No test covers how `Node` connects `ClusterClock` to `CommitTimeCheck`. |
| Ingest | With one of five replicas unreachable, a tie costs one abandoned vote for each segment: 11.3 s for 40, against 1.6 s on 6c826c46. Five healthy replicas of a compacted topic might reach N990's stall if several followers copied different compacted ranges. Under a consumer quota of 200 KB/s with re-authentication every 15 s, ingest once stalled for 100 s. A table that is created and dropped in one transaction records no drop. |
| Blob | With one of three blob nodes running 5% of the time, beside catalog faults, five writes reported `58030` ("in effect") after 17 to 19 s. Backups may wait for the slow node. |
| Clients | Polars' `scan_iceberg` ignored the S3 endpoint that LogLake announces, and is unverified. |

## Changed tests

An independent model tester read every test that changed after d84c82f. Cases that `CorruptBatchTest`, `ValidatedBatchesTest` and
`CatalogFormatTest` had lost are back. These remain less strict, or assert another rule:

| Test | Change | Reason |
|---|---|---|
| `SnapshotHistoryTest` | 128 KiB of heap instead of 80 | Above half of the heap, open snapshots now expire too (E5). |
| `CsvHeaderFinderTest` | Three inputs are refused instead of loaded | N46 |
| `ValidatedBatchesTest` | An unconfirmed first batch is withheld | N35 |
| `TrustOverrideTest` | The override is not expected at the first start after a reboot | C4 |
| `TrimOwnershipTest`, `SourceTopicsTest` | No restored catalog trims an external Kafka; a mock stands for the clone | N55 |
| `WideTextTest` | Its expected failure became a test in `KernelFallbackTest`, with 48 MB instead of a modelled 2 GB | E4 |
| `DistributedQueryTest` | An oversized `string_agg` gets `53200`, instead of an aggregation that can spill | N113 |
| `FileImporterTest` | A copy without its last line break is recognized instead of refused | N123 |
| `BlobRecoveryTest` | A replaced disk is ready only after a silent peer is removed | N174 |
| `CatalogFormatTest` | It ignores the derived `finalPositions` | N112 |
| `IrreparableTransactionLogTest` | It waits 180 s instead of 10 s for what the bug blocked forever | N109 |
