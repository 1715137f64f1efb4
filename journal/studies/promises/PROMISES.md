# LogLake promises

The promises of the brief and of the documents of release 0.2.0, with default settings. P172 to P215 are new since 49c90383; of the others, only those in
[the last table](#changed-since-53112ab3) were read again, and the rest stand as they were listed for 53112ab3. P1 to P11 keep the brief's strength.
A source is the brief, README, CHANGELOG, `deploy/loglake.service`, or a page `NAME.md` under `docs/`: known-issues;
`guide/` ingest, import, funnels, changing-rows, clients, open-table, http-ingest, avro-and-protobuf, dbt, change-data-capture; `reference/` sql, functions, configuration, guarantees, glossary, column-types, primary-keys;
`operations/` operations, kafka, security, sizing, upgrade, query-log, schemas-and-roles, ldap; all others are in `internals/`.

## The brief

| Id | Promise | Source |
|---|---|---|
| P1 | A record is saved once its offset is in a committed snapshot; the source keeps it until then, and it survives any crash, pause or network cut. | brief |
| P2 | Every saved record appears exactly once in results; writer crashes, replays and compaction never add, drop or change rows. | brief |
| P3 | Each query reads one committed snapshot, never a partial commit. | brief |
| P4 | With at most a minority of nodes down, records are queryable within 5 minutes of arrival. | brief |
| P5 | Under overload, ingest may lag and queries may be refused with an error, but no answer is wrong. | brief |
| P6 | At most 1,000 small Linux machines without internet sustain about 2 million records/s. | brief |
| P7 | With 2,000 analysts and 300 concurrent queries of up to 20 billion rows, typical funnels, campaign reports and lookups take under 8 s. | brief |
| P8 | 4,000 writer tasks committing each minute over 500 partitions cause neither millions of small files a day nor metadata bloat. | brief |
| P9 | An event type with 40% of traffic, or a few hot users, makes no single writer or scan task lag. | brief |
| P10 | 300 queries on different fresh files neither thrash caches nor saturate the network. | brief |
| P11 | The system is Java: partitioned, bucketed, immutable columnar files on its own blob service, and stateless query nodes with memory and disk caches. | brief |

## Durability and fault bounds

| Id | Promise | Source |
|---|---|---|
| P12 | Saved records survive crashes, pauses, cuts and power loss of all nodes at once, and loss of all writer and query disks. | guarantees |
| P13 | They survive emptied, rolled-back or damaged disks on a catalog minority, and two lost or corrupt blob disks (one, for a file with two replicas). | guarantees |
| P14 | Unsaved records survive one emptied or rolled-back Kafka disk of three. | guarantees |
| P15 | Garbage collection never deletes a file of a retained snapshot or of one open on a live node. | guarantees |
| P16 | Stale writers and compactors, lost or repeated commits, retried tasks and wall-clock jumps never duplicate or drop a row. | guarantees |
| P17 | A statement sees every commit that any client saw before it began; without the catalog leader and a majority it fails with 58030 after 15 s. | guarantees |
| P18 | Freshness needs only a catalog majority, two blob nodes with space, a replica of each uncached file, a Kafka controller majority, two partition replicas, a writer and a query node. | guarantees |
| P19 | Ingest lags with bounded memory and catches up; a full disk refuses writes until there is space. | guarantees |
| P20 | Statements fail only with a documented SQLSTATE, within 20 s of a fault; replicas are complete within 3 minutes. | fault-testing |

## Catalog, backup and restore

| Id | Promise | Source |
|---|---|---|
| P21 | A node is DOWN after 6 s of silence, or at once on shutdown; DRAINING persists across restarts; a leader that can only send is replaced. | catalog |
| P22 | A superseded snapshot stays readable for 1 h (less above a quarter of the catalog's heap); then its replaced files go, as do orphans after 20 minutes. | catalog |
| P23 | A restarted process rejoins at once, a rebooted member of three after hearing both others; a bad disk copies the leader's; a full one retries every 2 s. | catalog |
| P24 | If a majority lose their disks, all continue from the longest log, or are suspended (58030) until a restore if it lacks commits. | catalog |
| P25 | A backup follows a change within 1 minute; the newest backup's files are kept unless the store is full. | catalog |
| P26 | `catalog restore` checks that every file exists, reuses no snapshot, table or field id and can change the member count; writers reread the lost interval. | catalog |
| P27 | An emptied catalog never touches old files; restore into a catalog with tables is refused. | catalog, CHANGELOG |

## Blob service and S3 store

| Id | Promise | Source |
|---|---|---|
| P28 | An object (at most 1 GiB) has three fsynced replicas in different zones; a write needs `blob.min_replicas` (2), else 58030 or 53100. | blob-service |
| P29 | Reads skip missing, corrupt and unreachable replicas, and fail (58030) only if no reachable node has the bytes. | blob-service |
| P30 | Replicas of a node down for 1 minute are rebuilt (15 if over a fifth are down); a new disk fetches its share; a surplus replica goes only after three verify. | blob-service |
| P31 | Corruption found by a read, scrub or `verify` is repaired per MiB from any intact replica; a full node still serves reads. | blob-service |
| P32 | With `s3.bucket`, data, manifests and backups go to S3 and no blob node is needed. | open-table |

## Ingest and Kafka

| Id | Promise | Source |
|---|---|---|
| P33 | Each record, with any key, compression or transaction, becomes one row or one `system.rejected_records` row (reason, bytes up to 16 MiB) and never stops ingest. | ingest |
| P34 | Field names match exactly, else ignoring case, spaces, `-`, `#` and inner `_`; the last duplicate wins; missing, `null` and non-text `""` are NULL. | ingest |
| P35 | Invalid JSON or UTF-8, inexact numbers, NaN, NULL in NOT NULL, no matching field, and empty or over-1-MiB records are rejected. | ingest |
| P36 | Timestamps accept ISO 8601, year-first and month-name forms, or an epoch in `epoch_unit` from 1980 to 2200, truncated to milliseconds; `03/04/2026` is rejected. | ingest |
| P37 | Aborted and open transactions are invisible; a new table on your topic starts at its earliest offset; added partitions are read within seconds. | ingest |
| P38 | A record produced after ADD COLUMN returns keeps the new field; earlier rows read NULL. | ingest, sql |
| P39 | A busy writer commits one file per table every 10 s, whatever the partition count, and a burst about 1 s after it ends. | ingest |
| P40 | A writer joining or dying interrupts only moved partitions; one that commits nothing for four intervals loses its partitions. | ingest |
| P41 | An unbalanced partition above 10,000 records/s is striped over several writers. | ingest |
| P42 | Expired offsets, a truncated log or a replaced topic stop only that partition; RESUME INGEST repeats no saved record, or fails with 55000 until given `PARTITION p OFFSET n`. | ingest |
| P43 | Only topics that LogLake created are trimmed, below a 2-minute-old backup's offsets for every reading table; DROP TABLE keeps the topic. | kafka, ingest |
| P44 | Kafka fsyncs every append; after all replicas crash, the longer complete log leads; two emptied controllers wait for `kafka.accept_data_loss`. | kafka |
| P45 | An external Kafka works with SASL and TLS, without a consumer group. | kafka |

## Import

| Id | Promise | Source |
|---|---|---|
| P46 | `import` needs no Kafka or writer, prints its counts once a backup holds the rows, and on rejections prints the first ten and exits 3. | import |
| P47 | An unreadable or ambiguous file imports nothing (exit 1); a CSV row with a wrong cell count is an error. | import |
| P48 | A CSV header has any order and case; titles and empty rows are skipped and reported; comma, semicolon, tab and pipe separate. | import |
| P49 | An empty cell is NULL; `""` is empty text unless the header is quoted; maps are JSON; booleans include t, f, yes, no, 1, 0. | import |
| P50 | gzip, UTF-8 and UTF-16 BOMs and all line endings are detected; each of the ten listed flags applies. | import |

## Compaction and retention

| Id | Promise | Source |
|---|---|---|
| P51 | Compaction preserves row count and checksum; a failed task reruns elsewhere; a dead planner is replaced in about 30 s. | compaction |
| P52 | Level 0 merges after 60 s, 128 files or 4 GiB; level 1 at 32 files, 1 h or idle; no file exceeds twice the 128 MiB target. | compaction |
| P53 | Files under a third of the target merge at eight (two if idle); hot buckets and late rows get separate files. | compaction |
| P54 | Ingest slows while compaction debt exceeds 1; an unreadable file is logged, retried each minute and blocks no other. | compaction |
| P55 | Checked every 10 s, a day, hour or minute is dropped once wholly older than `retention`; NULL times never expire; rejected records stay that long after their commit. | compaction |
| P56 | One wrong clock expires nothing; after a forward jump, retention advances at twice real speed. | compaction |

## Cache and query execution

| Id | Promise | Source |
|---|---|---|
| P57 | A deleted or corrupt disk cache changes no answer; a node empties it at its start. | cache |
| P58 | The disk tier takes a third of free space and shrinks as other files grow; a fixed `cache.memory_size` from 128 MiB includes dictionaries and loads. | cache |
| P59 | Concurrent misses share one load; new files usually need no remote read; a one-off scan does not evict the working set. | cache |
| P60 | Queries on at most 16 buckets never wait behind scans. | architecture |
| P61 | A failed worker's tasks rerun at the same snapshot (three attempts), unless 16 MiB or a quarter of the memory limit has streamed. | architecture |
| P62 | Results are equal under any `scan.kernels`, `scan.adaptive_indexes`, `scan.streaming` and `scan.result_reuse`. | scan-kernels |

## SQL and functions

| Id | Promise | Source |
|---|---|---|
| P63 | SQL follows PostgreSQL 15 but for the listed differences; unsupported SQL fails with 0A000. | sql |
| P64 | CREATE, ALTER and DROP TABLE work with the ten listed types and options; `*` omits the three hidden columns. | sql |
| P65 | The listed clauses, grouping sets, set operations, joins, subqueries, windows, row sources and map operators work. | sql |
| P66 | Comparing the time, partition or bucket column with constants, parameters, `now()` or an uncorrelated subquery prunes, as EXPLAIN ANALYZE shows. | sql |
| P67 | A statement reads one snapshot of all tables; REPEATABLE READ keeps its first; `SET snapshot_id` selects one (72000 if expired). | sql |
| P68 | `statement_timeout` (5 minutes) gives 57014; transactions scope SET; after an error they answer queries but refuse changes (25P02). | sql |
| P69 | Queries on system tables alone answer under overload; `system.queries` has a node's last 10,000 and the other nodes' newest. | sql |
| P70 | Listed functions have PostgreSQL's argument rules and error codes (overflow 22003, division by zero 22012); CASE and coalesce are lazy. | functions |
| P71 | Text counts and compares by code point; regular expressions run in linear time. | functions |
| P72 | Counts, sum, avg and percentiles are exact; `approx_count_distinct` has 1.6% standard error; `approx_percentile` under 0.4% rank error at 99%. | functions |
| P73 | `window_funnel` (1 to 32 conditions) returns the longest chain of non-decreasing times within the inclusive window; a row may serve several steps. | funnels |
| P74 | Large aggregations, joins, windows and sorts spill; one group, join key or window partition past `query.max_memory` gives 53200. | functions |

## Clients and HTTP

| Id | Promise | Source |
|---|---|---|
| P75 | psql, JDBC and psycopg work with simple and extended protocols, text and binary formats, row limits and cancel; closing a connection cancels its statement. | clients |
| P76 | `\dt`, `\d`, `\dn`, `\l`, `\du`, JDBC metadata and SQLAlchemy reflection work. | sql |
| P77 | `loglake sql` prints table, CSV or JSON, stops a script at the first error, uses PGPASSWORD and cancels on Ctrl-C. | clients |
| P78 | `POST /v1/query` returns a complete result or an error, honoring `parameters`, `snapshot_id`, `max_rows` and `text_values`; the same user can cancel by `request_id`. | clients |
| P79 | HTTP status is 429 for 53000, 503 for 58030, 401 for 28P01, 403 for 42501 and 400 for statement errors. | clients |
| P80 | The console shows 1,000 rows, exports up to 100,000, and draws line, bar and funnel charts. | clients |

## Iceberg

| Id | Promise | Source |
|---|---|---|
| P81 | Every query node serves a read-only REST catalog of all unexpired snapshots; a pyiceberg or Java scan of snapshot N equals SQL at N. | open-table |
| P82 | An issued S3 key reads one table on any query node, cannot list, and ends after 12 h, a password change, REVOKE or DROP USER. | open-table |
| P83 | DuckDB, Arrow and parquet-java read the data files; a node refuses unknown format versions. | storage-format |

## Operator commands, restart and upgrade

| Id | Promise | Source |
|---|---|---|
| P84 | `bin/loglake demo` (2 cores, 8 GiB; Ctrl-C stops it) and `scripts/test` do their own set-up. | README |
| P85 | `cluster start` returns when nodes serve, starts only stopped nodes on their old ports and adds nodes for larger counts; `stop` keeps data. | operations |
| P86 | Nodes start in any order from one generated file; each role runs on 1 core and 4 GiB. | operations |
| P87 | Flags override environment, which overrides the file; an unknown key or invalid value stops the node and is named. | configuration |
| P88 | On SIGTERM a node turns not ready, gives statements 30 s, closes idle connections with 57P01 and exits. | operations |
| P89 | A rolling restart fails no query of a reconnecting client, but for those past 30 s or 16 MiB; mixed versions never answer wrongly; all earlier data opens. | operations, upgrade |
| P90 | `node decommission` moves replicas, stops and deregisters a node, keeping three blob, one writer and one query node; `undrain` aborts it. | operations |
| P91 | An empty replacement with the same address and id catches up before it votes or answers. | operations |
| P92 | `verify` checks replicas, checksums, sort order, row counts and offsets, prints each problem and exits non-zero. | compaction |
| P93 | systemd restarts a failed node after 2 s; a decommissioned node exits 0 and stays down. | loglake.service |

## Monitoring

| Id | Promise | Source |
|---|---|---|
| P94 | `/health` is 200 while the process runs; `/ready` is 200 only when its roles serve and it is live, else 503. | operations |
| P95 | `/metrics` serves the documented metrics as Prometheus text; logs are one JSON object a line. | operations |
| P96 | `/v1/status` gives lag, skew, `problem` and `freshness_ms`, an upper bound of the oldest unqueryable record's age. | operations |
| P97 | `system.ingest_partitions` shows running, waiting, stalled, unavailable or stopped, with lag and cause; only stopped needs an operator. | ingest |

## Security and limits

| Id | Promise | Source |
|---|---|---|
| P98 | Listeners default to loopback; secrets are random, required and owner-readable only. | security |
| P99 | All but `/health`, `/ready` and static files need credentials (`/metrics` and Kafka only off loopback). | security |
| P100 | With the three TLS settings, every listener requires TLS and nodes verify certificates and host names. | security |
| P101 | A new user reads no table; a read_only user without grants changes only its password; QUERY LIMIT gives 53000 per node; TIME and MEMORY LIMIT apply; changes reach open connections. | sql, security |
| P102 | Secrets appear in no log or system table; only administrators see others' query text. | security, sql |
| P103 | The console renders values as text and escapes CSV formulas; the API refuses cross-origin requests. | security |
| P104 | Limits: 5,000 connections (53300); 2 MiB requests, 32 MiB HTTP responses, 1,000 prepared statements, 100 portals (54000). | security |
| P105 | A connection closes past a 10,000-byte pre-login message, 16 KiB of headers, 60 s to log in, or 5 minutes without reading. | security |
| P106 | 54000 follows over 1,048,576 characters, 100 nesting levels, 5,000 operators, 1,664 columns, 64 grouping sets or 1,000 DDL statements in a transaction. | sql |
| P107 | 54000 follows text over 16 Mi characters or a regular expression over 4,096. | functions |
| P108 | Past 512 scans, or 512 lookups, on a node, a query waits 1 s and fails with 53000, unless its user is below an equal share (1,024 in all). | configuration, architecture |

## Changing rows and transactions

| Id | Promise | Source |
|---|---|---|
| P109 | INSERT adds VALUES or SELECT rows without a row limit, with `_source_partition` -1; it rounds decimals unless `round_decimals = 'false'` (22003). | changing-rows |
| P110 | DELETE removes exactly the rows selected at its snapshot; no compaction, retention, replay or other DELETE brings one back. | changing-rows, guarantees |
| P111 | TRUNCATE in autocommit removes all rows and rejected records present at its commit; no row change moves source offsets. | changing-rows |
| P112 | COPY FROM STDIN (text, csv, binary) adds all rows or none; an error names line and column; excess decimals are 22003. | changing-rows |
| P113 | CREATE TABLE AS makes a topicless table and its rows in one snapshot; sums, averages and quotients become NUMERIC. | changing-rows, column-types |
| P114 | A transaction's DDL and rows are one snapshot, once or not at all under any fault; an error, ROLLBACK or disconnect discards them; it reads its own rows. | changing-rows, guarantees |
| P115 | Acknowledged DDL, user and row changes survive `catalog restore`; after 58030, a check 4 s later shows the final outcome. | guarantees, catalog |
| P116 | COMMIT gives 40001 if a written table's definition changed, in REPEATABLE READ also the rows of a table that it updates or deletes from, in SERIALIZABLE any table read; never for compaction, and for ingest only as in P182. | changing-rows |
| P117 | Past about 15,000 files, 1 MiB of text a row, 10 million deleted rows or 4,096 rewritten files is 54000; a file uncommitted for 20 minutes is 40001. | changing-rows |
| P118 | A session with over 1 MiB uncommitted is closed after 5 idle minutes (25P03). | changing-rows |
| P119 | INSERT ... SELECT under `SET snapshot_id` restores deleted rows. | changing-rows |
| P120 | Deleted values leave stored files after 1 h and a minute, caches after 7 h 15 min, and a LogLake topic after 12 minutes, but for the listed copies. | changing-rows |

## Views, grants and sessions

| Id | Promise | Source |
|---|---|---|
| P121 | A view keeps its columns and follows renames; dropping or retyping what it uses is 2BP01, unless CASCADE drops it. | sql |
| P122 | A renamed table keeps topic, views and grants; a renamed column takes either field name; DROP COLUMN is refused if an option or view uses it. | sql |
| P123 | A restricted user gets 42501 for ungranted tables and `snapshot_id`; system tables, HTTP, Iceberg and S3 omit or refuse those tables. | security |
| P124 | A grant on a view needs none on its tables, and the user's filters never see hidden rows. | security |
| P125 | INSERT, UPDATE, DELETE (with SELECT) and TRUNCATE can be granted; REVOKE applies to the next statement on every node and to a pending commit. | security |
| P126 | A dropped user's connections get 28000, even if the name is reused; without a catalog majority only `admin` logs in. | security |
| P127 | Iceberg gives a restricted user no snapshot from before the last DELETE or TRUNCATE, and lists no views. | open-table |
| P128 | Cursors (also WITH HOLD) read forward at one snapshot, count toward QUERY LIMIT, and end after 5 idle minutes or a rollback to an earlier savepoint. | clients |
| P129 | COPY TO STDOUT writes text, csv and binary; HTTP refuses SET, transactions, cursors and COPY (0A000). | clients |
| P130 | `pg_cancel_backend` (57014) and `pg_terminate_backend` (57P01) work from any node; another user's session needs an administrator. | sql |
| P131 | SQLAlchemy, asyncpg, Sequelize, Superset and connectorx do what the page lists. | clients |

## Newer SQL

| Id | Promise | Source |
|---|---|---|
| P132 | TIMESTAMPTZ follows the session's zone and prunes in every zone; expressions keep microseconds. | sql |
| P133 | `strict_once` needs a different row per step, `strict_increase` a later time, `strict_order` no foreign row between steps; tie order never matters. | funnels |
| P134 | `window_funnel_times` gives the longest chain that ends first, earlier steps as late as possible, or NULL at level 0. | funnels |
| P135 | TABLESAMPLE SYSTEM keeps whole keys at about that share of the cost; one seed gives the same keys in every table and snapshot, and nested samples. | sql |
| P136 | JSON functions take text and maps (22P02 if invalid); comparing a map value with a JSON number is 0A000; `try_cast` gives NULL where CAST fails. | functions |
| P137 | WITH RECURSIVE, `max_by` and `min_by` work; all references to a WITH query see the same rows. | sql, functions |

## Newer ingest and import

| Id | Promise | Source |
|---|---|---|
| P138 | A PATH column reads only that location, matched exactly, else NULL; `round_decimals = 'true'` rounds halves away from zero. | ingest, sql |
| P139 | `kafka_start` takes earliest, latest, a time or offsets; a re-created table rereads nothing of the dropped one; a compacted topic needs `kafka_allow_compacted`. | ingest |
| P140 | With over 20 topic tables, one below 100 records/s is polled every 2 s and commits at least every 50 s. | ingest, configuration |
| P141 | A corrupt Kafka batch is read from another replica or stalls its partition; a truncated log that grew back stops it. | ingest |
| P142 | An imported record is saved once, even if the command is killed, repeated or run twice at once; a grown file loads only its new lines. | import |
| P143 | A loaded file loads again only after TRUNCATE or with a new `--import-id`; a changed flag loads only its newly valid rejections. | import |
| P144 | An ambiguous CSV value (`08/03/2026`, `7,250`) is an error that names its flag; `--format text` reads COPY text. | import |
| P145 | Parquet import reads the listed codecs, encodings, INT96 and nested values, verifies checksums, rejects unfit rows, and uses at most a quarter of memory. | import |
| P146 | Hive `name=value` directories fill columns that a file lacks (`%XX` escapes, default partition NULL); `_` and `.` names are skipped. | import |

## Bundled Kafka

| Id | Promise | Source |
|---|---|---|
| P147 | A batch that an idempotent producer retries after a restart or leader change is stored once (within 16 untrimmed segments, 1 GiB). | kafka |
| P148 | It loses no transaction marker, and repairs a flipped header bit without another node. | kafka |
| P149 | A new cluster's controllers are in different zones (waiting up to 10 minutes); `/v1/status` warns of a zone with a controller or catalog majority. | kafka |
| P150 | Under 1 GiB free, producers get a retriable error; a node with a 30 s disk hang or a 45 s cut stops Kafka and others take over. | kafka |
| P151 | An emptied or rolled-back node is not ready and not electable until in sync; a cluster grown to three nodes survives any one disk. | kafka |
| P152 | The user `producer` can write, but not read, create, change or delete topics; producing creates no topic. | security, kafka |

## Indexes, scans and sharing

| Id | Promise | Source |
|---|---|---|
| P153 | `=` or IN (up to 1,000 values) on a rare `partition_by` value (1 row in 80) or an id reads only matching pages of uncached compacted files. | pruning |
| P154 | A daily file's text index lets uncached LIKE, ILIKE, `starts_with` and `=` skip rows; indexes take at most 0.5%, 6% and 8% at levels 1 to 3. | pruning |
| P155 | Rows reach level 2 within an hour, or about six minutes after ingest stops. | pruning |
| P156 | A day with over 8 MiB merges into daily files 2 h after it ends, if retention is 2 days or more and every blob node keeps 15% free. | compaction |
| P157 | From its third run, an aggregate or funnel may reuse partial results, and stays exact after late rows, DELETE, compaction and zone or grant changes. | scan-kernels |
| P158 | A streamed scan evicts nothing and needs little memory for any range; the last 25 hours are protected in up to 70% of the cache. | scan-kernels, cache |
| P159 | Small joins (65,536 rows, 4 MiB), cohorts and key-order plans keep fast paths, which EXPLAIN ANALYZE names; top lists are exact. | scan-kernels, key-order, aggregates |
| P160 | Users with waiting scans get equal shares of a worker, whatever their connection count; short statements pass long ones. | architecture |
| P161 | Late tasks are hedged (lookups after 30 ms, at most a tenth of tasks) and counted once; slow nodes are avoided. | architecture |
| P162 | With warm caches, funnels are 7.7x to 9.6x, campaign reports 7.5x to 8.5x and lookups 1.6x to 5.1x the better of DuckDB and ClickHouse per core-second. | README |

## Disk admission, restore and upgrade

| Id | Promise | Source |
|---|---|---|
| P163 | A blob node whose disk lacks needed files is not ready (503 with the reason); nothing is saved on unadmitted disks alone. | blob-service |
| P164 | The `accept_data_loss` and `trust_local_state` settings apply to one start; statements that need lost files keep failing. | configuration, blob-service |
| P165 | Cached and new rows stay queryable while all replicas of a file are down. | guarantees |
| P166 | Decommissioning a down blob node is refused while a needed file has no intact copy, unless `--accept-data-loss`. | operations |
| P167 | A rolled-back or taken-over catalog is suspended and serves, deletes and trims nothing; a restore is refused while the owner runs. | catalog |
| P168 | A restore refuses missing files without `--omit-missing-files` or `--omit-table`, and another cluster's Kafka without `--clone`; `--backup` names a backup. | catalog |
| P169 | On a full store, DROP TABLE succeeds, and it, TRUNCATE and retention free space after 1 h. | catalog |
| P170 | After a stop and start of all nodes, data and backups of e72d234 open unchanged and interrupted imports resume. | CHANGELOG |
| P171 | A query node warms up for at most 30 s; a second process with a live node's id exits; `log.file` rotates at 10 MiB. | operations, configuration |

## New in 0.2.0

"Scans", "writes" and "keys" name the [history](README.md) that checks a promise.

| Id | Promise | Source | History |
|---|---|---|---|
| P172 | A shard counts once, whether its task is moved, divided, hedged or retried, and on whichever node it runs. | architecture, guarantees | Scans |
| P173 | Results are equal under any `query.rounds` and `query.max_fan_out`; if a combiner fails, another node combines the scan. | architecture | Scans |
| P174 | Partial results in dictionary codes decode to the same text after a peer restarts, pauses or gains values. | architecture | Scans |
| P175 | No answer depends on a range, chain, lane, posting or other cached index, also after late rows, UPDATE, DELETE, merges and evictions. | scan-kernels, cache | Scans |
| P176 | A stored segment gives the rows of its Parquet pages. If it is corrupt on every replica, the node encodes it again from the pages. | storage-format | Scans |
| P177 | Top lists stay exact when their groups are fetched in rounds or their tasks move. | architecture | Scans |
| P178 | HTTP ingest: 200 stores each record once, in order and in one partition, as a row or a rejected record. | http-ingest | Scans |
| P179 | A 4xx status stores nothing; after 503 or a lost connection each record is stored at most once. It needs INSERT. | http-ingest | Scans |
| P180 | UPDATE and MERGE replace exactly the rows selected at their snapshot, atomically, beside ingest and compaction. | changing-rows, guarantees | Scans |
| P181 | Of two transactions that update or delete one row, the later fails with 40001; a statement in autocommit runs again instead. | changing-rows | Both |
| P182 | A TRUNCATE in a transaction never removes rows that were saved after it returned: the commit fails with 40001. | changing-rows | Writes |
| P183 | A temporary table is visible only to its session, and shadows a stored one. A session that outlives its tables is closed with 57P01. | sql | Scans |
| P184 | Members, also nested ones, have a role's grants; column grants permit only those columns; a change applies at once on every node and route. | schemas-and-roles | Scans |
| P185 | Temporary tables are dropped at the session's end, after a restart of its node, or once that node is down for 30 s. | sql | |
| P186 | A row of `system.query_log` is visible within 60 s, appears once and then survives; a read is complete or fails with 58030. | query-log | Scans |
| P187 | A user other than an administrator sees only its own rows of the log. | query-log | Scans |
| P188 | The log has every finished statement and failed login, and no password; dropped rows are counted. | query-log | |
| P189 | Schemas need USAGE; owners manage their objects; default privileges apply to later ones; a view reads with its owner's privileges. | schemas-and-roles | |
| P190 | Only administrators and a table's owner see the payload and reason of its rejected records. | CHANGELOG | |
| P191 | CREATE TABLE without WITH has no topic; the topics of dropped tables take at most half of the bundled Kafka's free space. | CHANGELOG | |
| P192 | Each Avro or Protobuf record becomes one row or one rejected record. | avro-and-protobuf | |
| P193 | ALTER COLUMN widens INTEGER and DECIMAL and drops NOT NULL without rewriting files. | sql | |
| P194 | NUMERIC, REAL, UUID, JSON, JSONB, INTERVAL and array columns keep their values on every route. | column-types | |
| P195 | A table with a PRIMARY KEY never has two rows of one key (23505, or 40001 between transactions). | sql | |
| P196 | REFRESH MATERIALIZED VIEW replaces all rows in one commit. | sql | |
| P197 | dbt-postgres, pandas' `to_sql`, Arrow's ADBC driver and `pg_dump --schema-only` work unmodified. | dbt, clients | |
| P198 | `import` refuses the files of a Delta Lake, Hudi, Iceberg or Paimon table, and skips those that a Spark sink has not committed. | import | |
| P199 | Files of storage format 1 stay readable, and `verify` checks stored segments. | storage-format | |
| P200 | Every snapshot of a table with a PRIMARY KEY has one row a key, on every scan path, at an earlier snapshot and on the Iceberg endpoint. | primary-keys | Keys |
| P201 | With `deduplicate`, a record replaces its key's whole row. The later record has the higher offset, or was sent to any partition after the other became visible. | primary-keys | Keys |
| P202 | With `sequence_column`, the largest value wins in any order and partition. With `first_row`, a copy is dropped for as long as the key has a row. | primary-keys | Keys |
| P203 | With `deduplicate`, HTTP records apply in the order of their request, and after those of a request that was answered before. | primary-keys | Keys |
| P204 | Debezium's `d` deletes its key; with a sequence value it spares a newer row and drops older records. A null value does nothing, and an event without its key is rejected. | change-data-capture | Keys |
| P205 | Staged records are published once, atomically and in order, through crashes, pauses, ALTER TABLE and a catalog restore. `system.source_offsets` counts exactly the published ones. | internals/primary-keys | Keys |
| P206 | `ON CONFLICT`, UPDATE, DELETE and MERGE act on the rows of their snapshot, beside ingest, whatever the merge engine. | primary-keys | Keys |
| P207 | A commit fails with 40001 if a record or a transaction has meanwhile stored a key that it inserts or changed a row that it changes; in autocommit the statement runs again. | primary-keys | Keys |
| P208 | Rows that a statement removes from a keyed table leave its files like those of any table, although a deletion vector hides them first. | changing-rows | Keys |
| P209 | An import into a keyed table applies in the order of its files, and returns once its rows are visible. | primary-keys | Keys |
| P210 | A queued task that is canceled and sent again in parts counts each shard once. | architecture | Scans |
| P211 | No answer depends on rounded 16-bit lanes, two-byte postings, the posting path without an index, or the indexes of a standby. | funnel-kernel, cache | Scans, keys |
| P212 | From 0.2.0 on, a rolling restart upgrades a cluster under load; new formats start only once every node and tool supports them. | upgrade, cluster-versions | |
| P213 | Before that activation any node can return to the previous release; after it, an earlier release changes nothing. | upgrade | |
| P214 | A user without a local password signs in by an LDAP bind on every listener, with its groups as roles; no group makes an administrator. | ldap | |
| P215 | A change in the directory applies to new logins at once and to open connections within a minute; an unreachable directory gives 58030 and affects no local user. | ldap | |

## Changed since 53112ab3

| Id | Was | Now |
|---|---|---|
| P57 | A restart reuses an intact disk cache | A node starts with an empty cache |
| P101 | A new user reads all tables | It reads none |
| P111, P116 | TRUNCATE removes the rows present at its commit; two DELETEs of one row both commit | P181 and P182 |
| P113 | Sums become DECIMAL(18, s), averages DOUBLE PRECISION | NUMERIC |
| P125 | No UPDATE | UPDATE is a privilege |

The figures of P6, P7 and P162 are in the current [benchmarks](../../../docs/internals/benchmarks.md), and the exceptions to all promises in the [known issues](../../../docs/known-issues.md).
