# Journal

[design/](design) has one entry for each decision: the problem, the options with their numbers, and what failed.
[bugs/](bugs) has one entry for each bug, named by its id: symptom, cause, fix and test.
[studies/](studies/README.md) has the measurements and prototypes of release 0.1.4, with [the table of the full-size run](studies/full-size/README.md).
An entry describes the code of its time; the [manual](../docs/README.md) describes today's.

## Catalog and storage

- [The catalog declares the replica count and the valid blob disks](design/blob-disk-admission.md)
- [Blob placement, replica files and the RPC transport](design/blob-placement-and-transport.md)
- [The ring is a hint (conflict 14 of the merge of 451359f)](design/blob-ring-and-durability.md)
- [Catalog: proving that it is current and the only owner](design/catalog-ownership.md)
- [Catalog: transport, reads and recovery](design/catalog-recovery.md)
- [The control plane at 1,000 nodes: relays and fewer deltas](design/catalog-relays.md)
- [Catalog: state size, garbage collection and fan-out](design/catalog-state.md)
- [Compaction: a distributed shuffle with two rewrites](design/compaction.md)
- [Daily files](design/daily-files.md)
- [A restore never infers](design/explicit-restore.md)
- [File format: our own Parquet encoder and index](design/file-format.md)
- [File layout: one packed file per checkpoint, key first](design/file-layout.md)
- [Millisecond timestamps and Iceberg](design/iceberg-timestamps.md)
- [Locality, unreachable files and the pace of recovery](design/locality.md)
- [Paced merges](design/paced-merges.md)
- [Telling a power loss from a rollback](design/power-loss-or-rollback.md)
- [Secondary indexes: rare partition values and ids](design/secondary-indexes.md)
- [Sort order: bucket key first](design/sort-order.md)
- [Stored segments](design/stored-segments.md)
- [A text index in daily files](design/text-index.md)

## Kafka, ingest and import

- [The wall time of a backlog, and the CPU of ingest with compaction](design/backlog-wall-time.md)
- [Bulk loads and large results](design/bulk-loads.md)
- [Checkpoints: one packed file, every 10 seconds, without a barrier](design/checkpoints.md)
- [HTTP ingest](design/http-ingest.md)
- [Primary keys](design/primary-keys.md)
- [An import commits its own files (rule 4)](design/import-commits-its-own-files.md)
- [Exactly-once import](design/import.md)
- [The writer's hot path](design/ingest-hot-path.md)
- [A Kafka disk is unverified until something outside it confirms it](design/kafka-disk-verification.md)
- [A Kafka node starts only if every patch applies](design/kafka-patch-check.md)
- [Bundled Kafka nodes with an empty or old disk](design/kafka-recovery.md)
- [Quiet tables: no permanent reader, and a longer interval](design/quiet-tables.md)
- [Avro, Protobuf and type widening](design/record-formats.md)
- [A source position names content](design/source-positions.md)
- [Source topics, stalls and the clock of retention](design/source-topics.md)

## Cache

- [Memory limits in the merged cache](design/cache-memory-limits.md)
- [The cache of a table that is ten times larger](design/cache-of-a-long-table.md)
- [Cache policy: cold loads, standby data, restarts and eviction](design/cache-policy.md)
- [Capped caches on separate machines](design/capped-caches.md)
- [Cold starts, old files and rare columns](design/cold-start.md)
- [Cache bytes and load time per row](design/column-layout.md)
- [Derived columns](design/derived-columns.md)
- [Dictionaries and key ordinals](design/dictionaries.md)
- [New files at 850 query nodes: push the slices](design/fresh-file-reads.md)
- [One policy for optional indexes](design/index-policy.md)
- [Loads beside scans](design/background-loads.md)
- [The cost of live segments](design/live-segments.md)
- [The cost of a cache miss](design/loads.md)
- [Scans of old rows beside dashboards](design/old-scans.md)
- [Reuse of partial results](design/reused-results.md)
- [Shared scans and cheaper loads](design/shared-scans.md)
- [Streamed scans](design/streamed-scans.md)
- [Wide text](design/wide-text.md)

## Scan kernels

- [Aggregate kernel: covering indexes and fewer bytes a row](design/aggregate-kernel.md)
- [Reports that combine conditions, dimensions and measures](design/combined-reports.md)
- [Conditions on bitmaps of rows](design/conditions.md)
- [The cost that ignores the range, on a full-size node](design/fixed-cost-at-full-size.md)
- [Funnel kernel: flat stages instead of a loop per run](design/funnel-kernel.md)
- [Funnels with combined dimensions](design/funnel-row-path.md)
- [One aggregate path for any groups and measures](design/general-aggregates.md)
- [One funnel kernel for every unit, group and mode](design/general-funnel-kernel.md)
- [Joins and cohorts under the scan kernels](design/joins-and-cohorts.md)
- [Queries in key order, and samples](design/key-order.md)
- [Funnels: lanes, a chain index and postings](design/lanes-chains-and-postings.md)
- [Lanes of rounded times](design/rounded-lanes.md)
- [Lookups: latency beside scans, and CPU time](design/lookups.md)
- [The CPU cost of a scan at peak](design/peak-scan-cost.md)
- [The range index of reports](design/range-index.md)
- [Scan kernels: runs, batched misses and a span index](design/scan-kernels.md)
- [One shape for the scan path](design/scan-plan-and-splits.md)
- [Top lists over millions of groups](design/top-groups.md)

## Distributed execution

- [One cost model, and classes by plan](design/cost-model.md)
- [Distributed execution](design/distributed-execution.md)
- [Engine operators: hashing, memory and checking](design/engine-operators.md)
- [One rule for the expected finish time: built and reverted](design/expected-finish-time.md)
- [Fair shares for each user](design/fair-shares.md)
- [Fan-out: the cost of a scan that grows with the node count](design/fan-out.md)
- [The fixed cost of a scan on a node](design/fixed-scan-cost.md)
- [Letting no node decide a query's latency](design/late-binding.md)
- [The moving tail](design/moving-tail.md)
- [One memory budget per process](design/memory-budget.md)
- [Message overhead: packets and thread wake-ups](design/message-overhead.md)
- [Memory limits and hedges in the merged query module](design/query-memory-after-the-merge.md)
- [Rounds and compact results: the cost of a scan outside its kernels](design/rounds.md)
- [Deadlines and fairness](design/scheduling.md)
- [Routing around slow nodes](design/slow-nodes.md)

## SQL and clients

- [A transaction's DDL and rows are one catalog command](design/atomic-writes.md)
- [Client listeners: threads, buffering and shutdown](design/client-listeners.md)
- [Numeric, interval and array columns are stored as text](design/column-types.md)
- [When a cursor ends](design/cursor-lifetimes.md)
- [Data tools and event functions](design/data-tools.md)
- [DELETE selects row ids and rewrites their files](design/delete.md)
- [Functions: matching PostgreSQL](design/function-semantics.md)
- [A funnel builder and a lasting sign-in in the console](design/funnel-builder.md)
- [The planner tells the console which columns are a funnel](design/funnel-chart-roles.md)
- [JSON numbers, Iceberg schema ids and restricted time travel](design/http-and-iceberg-contracts.md)
- [JSON values beside maps](design/json-values.md)
- [`regclass` and its sibling types (TS1)](design/oid-aliases.md)
- [The query log](design/query-log.md)
- [LDAP sign-in](design/ldap-sign-in.md)
- [Recomputed keys of grouping sets (TS2)](design/recomputed-group-keys.md)
- [A relation with several readers is computed once, unless it is repeatable](design/repeated-relations.md)
- [Resolve names and types before simplifying](design/resolve-before-simplify.md)
- [The merged scan path against independent oracles](design/scan-comparison.md)
- [Schemas, owners, roles and column grants](design/schemas-and-roles.md)
- [Calcite parses; our own binder validates and plans](design/sql-planner.md)
- [Temporary tables, uncommitted DDL and dbt](design/temporary-tables.md)
- [Time types](design/time-types.md)
- [One catalog command for a transaction](design/transaction-command.md)
- [DDL in a transaction waits for the commit](design/transactions.md)
- [UPDATE and MERGE delete and insert, and conflict by row](design/update-and-merge.md)
- [Views and grants](design/views-and-grants.md)

## Benchmarks and checks

- [Baseline](design/baseline.md)
- [Design of the peak benchmark](design/benchmark-design.md)
- [Benchmarks of 0.1.2 and 0.1.3](design/benchmarks-of-0.1.3.md)
- [Row changes, views, cursors and grants, tested through clients](design/client-test-of-statements.md)
- [Ingest, history and peak against e72d234](design/comparison-with-e72d234.md)
- [The cost of all correctness fixes together](design/cost-of-fixes.md)
- [What the merge of 451359f costs in speed](design/cost-of-the-merge.md)
- [What splits, admission, stored segments and the new routing cost together](design/cost-of-the-scan-redesign.md)
- [Benchmarks of earlier commits](design/earlier-benchmarks.md)
- [The peak at full size](design/full-size-peak.md)
- [Design of the history benchmark and the analysis class](design/history-benchmark.md)
- [History check of b1804497, with the promises that it covers](design/history-check-b1804497.md)
- [History check with crashes of all Kafka nodes](design/history-check-kafka-crashes.md)
- [History check with long faults](design/history-check-long-faults.md)
- [What secondary indexes cost ingest](design/ingest-cost-of-indexes.md)
- [Modules, packages and the time of the tests](design/modules-and-test-time.md)
- [Cluster versions and rolling upgrades](design/cluster-versions.md)
- [Open leads](design/open-leads.md)
- [The peak on separate machines, after the redesign](design/peak-after-the-redesign.md)
- [The whole day](design/whole-day.md)
- [Independent promise check](design/promise-check.md)
- [Suspected losses that are none](design/restore-and-clock-leads.md)
- [Locality, routing and general kernels on separate machines](design/separate-machines.md)
- [Leads on sessions and query memory](design/session-and-memory-leads.md)
- [Where the time of the peak goes](design/where-the-time-goes.md)

## Project structure

- [Merging 451359f](design/merge-of-451359f.md)
- [Separating the fixes from the refused work](design/refused-work.md)
