# Open leads

These were seen once or only read. None has a test.

| Area | Lead |
|---|---|
| Kafka | An idempotent librdkafka producer stored one record twice under two producer epochs, in two runs with staggered crashes. It may be the client. |
| Kafka | Transactional librdkafka producers that send offsets stall after all nodes restart. A corrupt `__consumer_offsets` during an import is untested. |
| Kafka | librdkafka reported a fatal "invalid state" once while it aborted a transaction during a broker kill; 69 other faults gave none. |
| Restore | Only two backups are kept and each import writes one, so `--backup` soon cannot name an older state. A copy of a running cluster's store is untested. |
| Restore | A blob node that missed the deletion of a table seal may bring it back and fail a restore. |
| Blob | After E5 truncates the history, `node decommission` may miss files that only the newest backup needs. |
| Catalog | With one member down, N87's resignations raised statement latency to 13 s. A 196 MiB catalog spent 15 s in full collections. |
| Retention | With two hosts, `ClusterClock` takes the later clock, so a fast peer would falsify commit times. |
| Query | One `bench peak` run of three used half the query cores (cost-of-fixes.md). |
| Query | A sort with a large `OFFSET` sometimes gets `53200` at a 48 to 64 MiB limit. A lone 100 MB value got `53000` on an idle node. |
| Query | A worker that dies between the two scans of N106 is untested. `S3ReadHandler` builds manifests without a memory bound. |
| SQL | `nullif(integer, bigint)` is a `bigint`. A subnormal double prints as `4.9e-324`, and an underflowing `avg` fails with `22003`. |
| SQL | A scalar subquery raises `21000` for rows that `ORDER BY` with `LIMIT` would drop. |

Not reproduced: a restore that stays at part of its rows (12 restores), and other rows
than in PostgreSQL for a prepared parameter after `ALTER COLUMN TYPE`.

No new tester has tried the fixes of N104, N105, N110, N111, N113 and the last part of N30, or N84 with over 12,000 snapshots.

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
