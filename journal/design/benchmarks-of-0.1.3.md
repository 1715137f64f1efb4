# Benchmarks of 0.1.2 and 0.1.3

The runs that the manual reported until release 0.1.4. [benchmarks.md](../../docs/internals/benchmarks.md) has the current figures.

## The peak benchmark on one machine

`bin/loglake bench peak --scale 0.015 --nodes query=4,blob=3,writer=2,catalog=3,kafka=1 --warmup 60s --duration 60s --grace 20s --samples 24`: 300 million rows, 300 scan clients and
30,000 records/s on 32 cores, which is **four times the cores of that scale**. Three alternating runs; every sampled answer equalled the oracle.

| Commit | Scans/s | Funnel p99 (s) |
|---|---|---|
| `e72d234` | 457, 563, 541 | 1.12, 0.86, 0.94 |
| `5e3a4c5c` | 706, 693, 748 | 0.63, 0.63, 0.56 |

The first run of `e72d234` had a contended host.

## The history benchmark

`bin/loglake bench history --warmup 2m --duration 2m --grace 30s --samples 80` at `a6683637`: 307 million rows and 100 scans/s on a quiet 32-core machine. **All three runs miss the floors.**
A backlog forms while the caches are empty, and the load generator then limits the scans in flight, so the runs do not show a steady state. One billion rows and the events have not been run on this code.

| Measure | Three runs | Floor |
|---|---|---|
| Finished scans/s | **78, 76, 75** | 100 |
| p99 of each scan class | **Infinite** | 2, 8 and 60 s |
| Dashboard p50 (ms) | 35, 29, 47 | |
| Lookup p99 (s) | **1.6, 26, 31** | 0.3 |
| Core-seconds a scan, lookups included | 0.22, 0.22, 0.25 | |
| Most resident cache bytes over stored bytes | **12%, 13%, 14%** | 10% |
| MB/s from blob nodes; from disk caches | 678, 630, 662; 399, 465, 483 | |
| Uncached bytes from another node | 9.3%, 9.9%, 8.6% | 15% |
| Sampled answers equal to the oracle | 240 of 240 | |

## The peak benchmark at full size

`bin/loglake bench peak backfill|load|oracle|report --config F --scale 1` at `488af2b5`: 20 billion starting rows on 510 cores in three zones, with 216 two-core `blob,query` nodes.
This is **one run**, from empty caches, with 3 minutes of warm-up, 30 measured and then an outage. **The producers reached only about 1.5 of the 2 million records/s.** The [journal](full-size-peak.md) has the layout and the bottlenecks.

| Measure | Result | Floor |
|---|---|---|
| Scan p50 / p99, worse class (s) | **3.8 / 10.9** | 2 / 4 |
| Scans/s | **73** | 150 |
| Lookup p99 (ms) | **265** | 100 |
| Freshness p99, worst partition (s) | **72** | 20 |
| Files created a day | 150,000 | 300,000 |
| First scans; p99 within 1.5x of normal (s) | **73; 155** | 30; 90 |
| One zone without power for 4 minutes: scan p99 over normal; throughput of the worst minute | **4.4x; 18%** | 2.5x; 50% |
| Longest freshness delay in that outage (s) | **316**; [ingest stopped](../bugs/bug-KZ1-controllers-in-one-zone.md) | 300 |
| Sampled answers equal to the oracle | 240 of 240 | |

No query failed. Three minutes after the zone's restart, scans were still at a third of their rate, and some records of the last 40 s were not yet queryable.

![Scan latency over time](full-size-peak/peak-latency.svg)
![Freshness over time](full-size-peak/peak-freshness.svg)
![File count over time](full-size-peak/peak-files.svg)

## The peak benchmark on separate machines

`bin/loglake bench peak backfill|load|oracle|report --config F --scale 0.125`: 2.5 billion starting rows, 300 scan clients, 200 lookups/s, 2,000 connections, 250,000 records/s, and three replicas in
three zones. The 64 cores are 32 machines: 3 `catalog,kafka`, 3 `writer` and 26 `blob,query`; the load generator is not counted. The commits named in this section led to `451359f`: they have today's cached kernels, without fair shares, paced merges or streamed scans. This is **one run** of `93c891e`, from new query processes and empty caches,
with 3 minutes of warm-up and 30 measured. Bold figures miss the floor.

| Measure | Result | Floor | Goal |
|---|---|---|---|
| Scan p50 / p99 / max, worse class (s) | **2.3 / 4.8 / 26** | 2 / 4 / 15 | 1 / 2.5 / 8 |
| Scans/s | **125** | 150 | 300 |
| Lookup p99 (ms) | 84 | 100 | 50 |
| Freshness p99, worst partition (s) | 12.9 | 20 | 10 |
| Files created a day | 42,000 | 300,000 | 100,000 |
| First scans; p99 within 1.5x of normal (s) | **35; 100** | 30; 90 | 15; 45 |
| Sampled answers equal to the oracle | 240 of 240 | | |

Mean latency was 2.4 s, and a scan took 0.33 core-seconds. Most minutes had a p99 of 2.9 to 4.1 s. **Two minutes near the end had 12 and 16 s**, probably because of the level-2 merge that recurs every 32 minutes.
Cold-start times count from the start of the load, on a table that no query had read. Before that, nodes take about 35 s to report ready, mostly to compile their kernels.

### Under disturbance

The same layout, one run each. The first four rows ran on a second set of machines, which gave 140 scans/s at 2.1 / 3.2 s in three undisturbed minutes.

| Condition | Result | Floor |
|---|---|---|
| `2df01ca`, the first 300 s of `--varied-clients 30` | p99 over normal: **funnels 1.57x, campaigns 1.52x**, lookups 1.13x, at 76% of the throughput. No query of these classes failed. | 1.5x |
| The varied queries of that run | Scan **p50 42 s; 27 of 111 timed out or were unfinished**. Lookups by session or order took minutes. | 8 s; p99 60 s |
| `93c891e`, one zone without power for 240 s | Scan p99 **2.86x**, max 55 s; worst minute **48%** of the throughput. Freshness p99 22 s. No query failed. The run ended about a minute after the zone's restart. | 2.5x; 50%; 60 s |
| `2df01ca`, 2.9 billion rows, `cache.memory_size` and `cache.disk_size` of 380 MiB (about 25%) | Scan **p50 25 s, p99 44 s**, at 11 scans/s. [Six nodes](capped-caches.md) gave 6.9 / 9.1 and 7.9 / 11.4 s. | 8 s; 16 s |
| `f86f552`, one node stopped for 45 of every 50 ms, for 90 s | From about 3.5 s, the p99 of 10 s windows rose to **12 s**, and was 4.1 to 5.3 s after 30 s. | 1.5x |

**Varied queries wait for their first loads.** They get [a limited share](../../docs/internals/architecture.md#scheduling) of a busy node, and loading URLs, map values and ids for all its rows takes that share over seven minutes. No run reached a steady state.
At `67856d1`, the other scans' p99 rose to 30 s in the fifth to eighth minute with varied clients, probably during a level-2 merge.

On one machine, 30 days of [older files](cold-start.md#old-files) change the cost of a scan by 0.99x (floor 1.1x). With 2% of [1,000 lightweight nodes](slow-nodes.md#1000-nodes) slowed 10 times,
p99 was **2.01, 1.65** and 0.84 times normal, with at most 86 peers a node.

An [earlier commit](earlier-benchmarks.md#full-size-skew-and-a-killed-node) had a scan p99 of 7.2 s for four minutes on 512 cores, and **the one loaded run on 1,000 machines (`48cf409`) failed**.

## Ingest

`bin/loglake bench ingest --duration 40s --rounds 1 --cores 4`, alternately on a quiet 32-core machine: a backlog of 5 million records, each 453 bytes of JSON, in zstd batches.

| | `e72d234` | `a6683637` |
|---|---|---|
| Records a writer core-second, to commit | 300,000, 470,000, 476,000 | **404,000, 437,000, 424,000** |
| Records a second | 707,000, 1,193,000, 1,122,000 | **981,000, 937,000, 1,111,000** |
| Records a writer core-second, with compaction | 214,000, 271,000, 249,000 | **163,000, 222,000, 189,000** |
| Rewrites of a row in the run | 1, 1, 1 | 2, 1, 2 |
| Stored bytes a row | 34.9, 34.5, 34.8 | 35.6, 34.6, 35.7 |

The cost with compaction follows the rewrite count, which depends on timing in so short a run; continuous traffic has two.
The comparison with ClickHouse and Paimon, backlog drains and hot partitions were [last measured](earlier-benchmarks.md#ingest) without [secondary indexes](../../docs/internals/pruning.md).

## Faults

| Run | Faults | Result | Freshness |
|---|---|---|---|
| `bin/loglake bench faults --seed 1` to `15`, one machine | 300 of 17 kinds | No violation | p99 7 to 24 s; max 61 s, with two of three Kafka nodes faulty |
| The same workload and checker on 12 machines at `fd9bdc3`: 794,000 records, 22,500 reads | Power loss of one node and of all, two-way and one-way cuts of a zone, a destroyed catalog and Kafka node | No violation | p99 31 s; max 38 s |
| Seeds 101 to 106, the last at `901fd7a`; [three with smaller relay groups](promise-check.md) | 113 | No violation | |
| Seeds 201 to 203, the last at `740edea` | 59 | No violation | Max 39 s |
| With deletions: seed 302 at `a3b4020`, and seed 301 at `1d9efc5`, after [a fix](promise-check.md) | 40 | No violation | Max 54 s |
| `CatalogSimulationTest`, 10,000 seeds | Races of commit, compaction, expiry, leases and collection | No violation | |
