# Benchmarks of earlier commits

The figures as they stood at `25a2387`. [docs/internals/benchmarks.md](../../docs/internals/benchmarks.md) has the later ones. The full-size run and the ingest scenarios have not been repeated.

## The peak benchmark on separate machines

`bin/loglake bench peak backfill|load|oracle|report --config F --scale 0.125`, with 300 scan clients, 200 lookups/s, 2,000 connections, 250,000 records/s, and three replicas in
three zones. The 64 cores are 32 machines: 3 `catalog,kafka`, 3 `writer` and 26 `blob,query`; the load generator is not counted. Each column is **one run** on the same machines,
from new query processes and empty caches. Only the `blob,query` nodes were upgraded for the run of `740edea`.

| | `48cf409`, without a disk cache | `2f8ce31` | `740edea` | Floor | Goal |
|---|---|---|---|---|---|
| Starting rows (billions) | 2.5 | 2.5 | 2.7 | | |
| Measured seconds of the load | 180 to 260 | 200 to 305 | 170 to 260 | 1,800 in all | |
| Scan p50 / p99, worse class (s) | 4.2 / 8.3 | 3.5 / 5.6 | **3.4 / 5.7** | 2 / 4 | 1 / 2.5 |
| Scans/s | 68 | 84 | **88** | 150 | 300 |
| Lookup p99 (ms) | 87 | 99 | 97 | 100 | 50 |
| First scans; p99 within 1.5x of normal (s) | 108; not measured | 35; 145 | 12; **95** | 30; 90 | 15; 45 |
| Freshness p99, worst partition (s) | | | 13.0 | 20 | 10 |
| Files created a day | | 34,000 | 37,000 | 300,000 | 100,000 |
| Sampled answers equal to the oracle | Not verified | 48 of 48 | 16 of 16 | | |

**Scan latency and throughput miss the floor.** Cold-start times count from the start of the load. Before it, the nodes of the last two columns took 35 s to report ready, mostly to compile their kernels.
These machines were slow: on another set, `48cf409` reached 102 scans/s at 2.9 / 7.4 s. The [journal](separate-machines.md) has the other runs.

| Condition | Result | Floor |
|---|---|---|
| `740edea`, then 180 s with `--varied-clients 30` | p99 over normal: **funnels 7.7x, campaigns 8.0x, lookups 1.51x**, at 16 scans/s. No node exited, and no query of these classes failed. Peak resident memory was 7,050 of 8,010 MiB. | 1.5x |
| The varied queries of that run | Scan **p50 31 s; 22 were unfinished** 60 s after the end. Lookups by session or order took up to 74 s. | 8 s; p99 60 s |
| `2f8ce31`, then one zone without power for 240 s | Scan p99 14.0 s, 2.50x normal; **worst minute 44%** of the throughput. Lookup p99 226 ms. No query failed; 152 were repeated on another coordinator. | 2.5x; 50% |
| Freshness in that run | p99 31 s, max 35 s | 60 s; 300 s |
| `2f8ce31`, `cache.memory_size` and `cache.disk_size` of 350 MiB (25%) | Funnel **p50 112 s; 62 scans unfinished**; 4.7 scans/s. Answers were not verified. | 8 s; p99 16 s |

**A working set that does not fit the caches misses its target by far.** Scans then [share loads](shared-scans.md), but each cycle decodes most of the table again.

### Full size, skew and a killed node

These were measured only at the commits named, before the present placement, routing and kernels. One run each.

| Run | Result |
|---|---|
| `09b8d84`, scale 1 on 512 cores: 217 `blob,query`, 3 catalog and 18 Kafka nodes of 2 cores, and 9 writers of 4. 20 billion rows, 2.0 million records/s, 240 s measured after 400 s. | Scan p50 / p99 / max 3.5 / 7.2 / 8.5 s, 83 scans/s, lookup p99 146 ms, freshness p99 20 s, 134,000 files a day, 216 of 216 answers equal |
| `48cf409`, scale 1 on 1,000 machines, 891 of them one-core `blob,query` | **Scans ran into the 300 s timeout**, and lookup p99 was 4 to 28 s. The present code has run on 1,000 nodes only [in one process](slow-nodes.md#1000-nodes). |
| `5f9e347`, 32 cores, against `--no-skew` | Scan p99 1.34x (floor 1.5x); 1.64x at `71b5f25` |
| `901fd7a`, 32 cores, one query node killed | Scan p99 of the other coordinators 1.03x; none of their scans failed |
| `901fd7a`, 32 cores, only `cache.memory_size` capped at 25%; the disk tier could fit the page cache | Scan p99 1.32x, at 60% of the throughput |

## Against DuckDB and ClickHouse

`bin/loglake bench peers --profile P --queries S --scale 0.0015 --cores 4 --memory 16GiB --set cache.disk_size=0 --no-cold --warmup 3min` at `19f65b0`: 30 million rows, one run a row,
each alone on a 6-core machine. All answers were equal. A cell is the geometric mean speedup per core-second over the better peer, with the least shape in parentheses.
The kernels were optimized on the `tuning` shapes, so **the `held-out` rows predict other queries better**. The held-out lookups were read, but not run, before the last change to lookups.

| Profile | Shapes | Funnels | Campaign reports | Lookups | Shapes under 1x | Stored; cached bytes a row |
|---|---|---|---|---|---|---|
| `reference` | `tuning` | 12.5 (2.2) | 7.3 (1.3) | 3.0 (1.8) | 0 of 38 | 31.5; 107 |
| | `held-out` | **2.9** (1.2) | **2.3 (0.59)** | 5.3 (2.0) | 3 of 28 | 31.5; 100 |
| `no-sessions` | `tuning` | 11.6 (4.9) | **2.7 (0.53)** | 4.4 (1.9) | 2 of 35 | 27.1; 96 |
| | `held-out` | **3.2 (0.82)** | **2.6 (0.46)** | 7.1 (2.7) | 4 of 23 | 27.1; 97 |
| `visitors` | `tuning` | 16.5 (1.9) | 5.6 (**0.73**) | 3.7 (**0.70**) | 3 of 38 | 39.3; 136 |
| | `held-out` | **2.8 (0.21)** | **2.3 (0.52)** | 2.6 (**0.63**) | 5 of 28 | 39.3; 138 |
| Floor; goal | | 10; 25 | 5; 15 | 2; 5 | None | |

Bold figures miss the floor. Cached bytes are the columns and [indexes](../../docs/internals/scan-kernels.md) that all shapes of a run left in memory.

**Cold columns.** The same command at `740edea` with `--queries tuning --warmup 90s` and without `--no-cold`, against the saved costs of the peers. `visitors` was not run.

| Profile | Cold cost over the peer's warm cost (floor 2): funnels; campaigns; lookups | Warm speedups after this shorter warm-up |
|---|---|---|
| `reference` | **2.5; 8.3; 6.9** | 10.1; 6.5; 3.2 |
| `no-sessions` | 0.89; **8.9; 3.3** | 10.4; **2.7**; 4.1 |

**The peak's own queries and other SQL** (`--queries reference --cores 6 --memory 20GiB`, 100 million rows) were last measured at `71051fb`, in three runs: funnels 34 to 37x,
campaigns 15 to 28x, lookups 3.5 to 7.8x, and eleven other shapes, such as percentiles, joins and window functions, 0.76 to 4.9x.

## Ingest

Commands follow `bin/loglake bench ingest`. Records are 453 bytes of JSON in zstd batches. With `--duration 40s --rounds 1 --cores 2`, alternately on a quiet 6-core machine:

| | `48cf409` | `740edea` |
|---|---|---|
| Records a writer core-second, to commit | 406,000, 446,000, 421,000 | 415,000, 469,000, 430,000 |
| With compaction | 259,000, 254,000, 264,000 | **193,000, 179,000, 195,000** |
| Rewrites of a row in the run | 1.17 | 2.00 |
| Stored bytes a row | 35.9, 35.9, 35.7 | 36.9, 36.9, 37.4 |

With compaction, this short run is 26% slower than at `48cf409`: it rewrites every row twice, and builds [secondary indexes](../../docs/internals/pruning.md).
The remaining figures of this section predate those indexes, so the ratios with compaction are now lower. All nodes shared one 32-core machine, which was quiet unless a row says busy.

| Flags | Result | Target |
|---|---|---|
| `--no-compaction` | **499,900, 482,800, 529,900** records a writer core-second (rounds from 442,000 to 551,000), so **the floor is reached in only five of nine rounds**. Release 0.1.0, alternately: 364,000, 381,000, 418,000. At most 1.4 GiB a core. | 500,000, goal 1 million; 2 GiB |
| `--duration 40s --rounds 2 --cores 4 --peers clickhouse,paimon` | With compaction, a core-second: LogLake 226,000, 289,000, 228,000; ClickHouse 88,000, 99,000, 102,000; Flink with Paimon 43,000 (first run only). That is **2.56x, 2.93x, 2.25x** and 5.3x. To commit, these shorter runs reach only 344,000 to 421,000. | 2x; 3x |
| The same | 34.8, 34.6, 34.7 bytes a row; ClickHouse 48.2, Paimon 42.9. Full-size level-2 files hold 33.3. | 35 |
| The same, busy, with two rewrites | Network bytes a record: 87 to each Kafka replica, 91 to the writer, 325 to three blob nodes, 74 back for compaction | |
| `--scenario drain --rate 62500 --duration 600s --cores 1 --writer-cpus 25 --blob-nodes 1`, busy | One writer core, at the peak rate of scale 1/32, commits a 10-minute backlog and the new traffic in 144 s: **5.1 times** the arrival rate. Compaction has caught up after 186 s: 4.2 times. One run. | 3 |
| `--scenario steady` at 125,000 records/s; with `--rate 20`; with `--restart-writer`; release 0.1.0 | Freshness p99 10.0 s; 10.4 s; 19 s | 30 s |
| `--scenario layout` | One packed file of 39.7 bytes a row, against 7,992 files of 81.9 with one per partition value and bucket | |

The peers read local files. With the CPU of Kafka, blob and catalog nodes added, LogLake is 1.8, 2.2 and 1.6 times ClickHouse. Five of the six rounds rewrote
each row once, as ClickHouse does; the round with two rewrites gave 222,000, or 2.2 times.

**A hot source partition.** `--scenario steady --cores 1`, with each writer pinned to one CPU by `--writer-cpus`, and `--set compaction.level0_delay=10s`.

| Flags | Records/s from the hot partition | Mean lag by fifth of the time, millions | Busiest CPU over the mean (target 1.3) | Freshness p99 |
|---|---|---|---|---|
| `--writers 5 --rate 800000 --hot-share 0.9`, three runs of about 80 to 100 s, limited by the producers or the broker | 404,000 | 2.3, 1.3, 1.1, 1.3, 1.0 | 1.14 | 11.4 s |
| | 515,000 | 2.2, 1.4, 1.0, 1.7, 1.3 | 1.10 | 12.2 s |
| | 495,000 | 1.8, 1.1, 1.2, 1.4, 1.4 | 1.09 | 10.8 s |
| `--writers 3 --rate 145000 --hot-share 0.95 --duration 200s`, busy, one blob node, slowed writers | 142,000 | 1.2, 1.1, 0.6, 0.9, 0.8 | 1.12 | 12.3 s |

In the first rows the partition carries about what one writer core converts without compaction. In the last it carries more: `--writer-java-option=-XX:TieredStopAtLevel=3`
slows the writers, and one of them, given the whole partition, converted 114,000 records/s with its core 98% busy.

With `--writers 3 --rate 100000 --hot-share 0.8 --add-writer` (busy, 60 s), a writer joined and left. No record waited more than 12.1 s, in the 6 partitions that
moved or in the 10 that stayed, against a checkpoint interval of 10 s.

In `SmallFilesTest`, 4,000 tasks over 500 partitions write 14 files, and 500 tasks over 60 partitions write 12.

## At 451359f

### Against the last release

Six `blob,query` machines at `--scale 0.029`, which loads each as above, with `--lookups 46 --connections 600`. The query nodes alternated between the versions; seconds 160 to 220 after a cold start
were measured, when `48cf409` is still speeding up. All 72 sampled answers equalled the oracle.

| | Scans/s | Scan p50 (s) | Scan p99 (s) |
|---|---|---|---|
| `48cf409` | 89, 107, 100 | 3.1, 2.8, 3.1 | 5.7, 4.9, 5.3 |
| `93c891e` | 163, 157, 140 | 1.8, 1.9, 2.1 | 3.0, 3.0, 2.9 |

### Against DuckDB and ClickHouse

`bin/loglake bench peers --profile P --queries S --scale 0.0015 --cores 4 --memory 16GiB --set cache.disk_size=0 --no-cold --warmup 3min` at `93c891e`: 30 million rows,
each row alone on a 6-core machine, where the peers had run once before. All answers were equal. A cell is the geometric mean speedup per core-second over the better peer, with the least shape of any run in parentheses.
The kernels were not optimized on the `held-out` shapes, so **those rows predict other queries better**. They show three runs.

| Profile | Shapes | Funnels | Campaign reports | Lookups | Stored; cached bytes a row |
|---|---|---|---|---|---|
| `reference` | `tuning` | 16.2 (6.4) | 7.3 (1.2) | 3.7 (1.7) | 31.5; 93 |
| | `held-out` | **7.6, 7.4, 7.7** (2.0) | 7.4, 7.3, 7.2 (1.8) | 6.2, 6.5, 5.1 (2.3) | 31.5; 101 |
| `no-sessions` | `tuning` | 12.0 (4.2) | 7.2 (2.8) | 5.9 (2.7) | 27.1; 97 |
| | `held-out` | 11.0, **9.95**, 11.0 (2.6) | 12.0, 9.7, 10.9 (1.6) | 12.8, 12.5, 10.3 (2.9) | 27.1; 120 |
| `visitors` | `tuning` | 25.4 (6.7) | 8.5 (1.3) | 3.9 (2.1) | 39.3; 145 |
| | `held-out` | **6.4, 7.9, 7.4 (0.78)** | 9.7, 9.9, 9.4 (1.7) | 5.2, 5.0, 5.3 (2.0) | 39.3; 144 |
| Floor; goal | | 10; 25 (1; 2) | 5; 15 | 2; 5 | |

One of the 190 shapes was slower than a peer. Cached bytes are the columns and [indexes](../../docs/internals/scan-kernels.md) that all shapes of a run left in memory.

**Cold columns.** The same command with `--queries tuning --warmup 90s` and without `--no-cold`, one run each.

| Profile | Cold cost over the peer's warm cost (floor 2): funnels; campaigns; lookups | Warm speedups after this shorter warm-up |
|---|---|---|
| `reference` | 1.5; **3.8; 4.4** | 12.8; 5.7 (**0.67**); 3.0 |
| `no-sessions` | 0.80; **2.7; 4.7** | 10.6; 5.2; 3.0 |
| `visitors` | 0.86; **4.3; 2.4** | 19.6; 6.3 (**0.06**); 2.8 |

Both shapes under 1x group by a URL's path.

### Ingest

`bin/loglake bench ingest --duration 40s --rounds 1 --cores 2`, alternately on a quiet 6-core machine. Records are 453 bytes of JSON in zstd batches.

| | `48cf409` | `93c891e` |
|---|---|---|
| Records a writer core-second, to commit | 371,000, 371,000, 378,000 | 356,000, 335,000 |
| With compaction | 229,000, 206,000, 226,000 | **141,000, 171,000** |
| Rewrites of a row in the run | 1.18, 1.17, 1.17 | 2.41, 2.00 |
| Stored bytes a row | 35.9, 36.3, 35.9 | 35.6, 37.4 |

With compaction, this short run is slower than at `48cf409`: it rewrites every row twice, and builds [secondary indexes](../../docs/internals/pruning.md). The count of 2.41 exceeds the design's limit of two and is unexplained.
The comparison with ClickHouse and Paimon, backlog drains and hot partitions were [last measured](earlier-benchmarks.md#ingest) before those indexes.
