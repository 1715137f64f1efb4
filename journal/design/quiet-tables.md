# Quiet tables: no permanent reader, and a longer interval

## Problem

Every table had two writers, each with a thread, connections to all brokers, a fetch every 300 ms and a file every 10 s. The coordinator made two admin
calls for it every 2 s, and compaction added a file a minute. With 1,000 tables on 4 CPUs, records waited up to 348 s on e72d234 (L1). 100 tables with a record
every 4 s made 1,959,000 objects a day (L3). The workload allows 1,000 tables 2,000,000 files a day and a freshness p99 of 60 s; its goals are 100,000 and 20 s.

## Bound

While a file belongs to one table, files a day are at least tables x 86,400 / freshness: 1,440,000 at 60 s, and 4,320,000 at 20 s. The floors leave an interval
of 44 to 59 s, and few merges. **The goals need objects that tables share.** That changes garbage collection, the erasure of one table's rows and Iceberg reads, and was not built.

## Design

- With over 20 tables, one below 100 records/s is *quiet*, and has one writer. A smaller cluster behaves as before.
- A quiet table has a `TableWriter` only for one read: from the committed positions to the end of the log, into one file. That is the path of a failover, so the
  commit protocol has no new state, and every read checks the fingerprints. At most 50 reads a second start on a writer.
- One `ListOffsets` call every 2 s tells a writer which tables have records. The coordinator samples a fifth of the quiet tables in each round, in two calls.
- The interval grows with the quiet tables *that receive records*, from 10 s for 20 to 50 s for over 80. One small table among 1,000 idle ones keeps its 10 s.
  A bucket of four tokens lets a table that was idle commit within about 3 s.
- Tiny level-0 files wait up to 17 minutes for their merge, and topics are trimmed every 10 minutes.

Rejected by reading: one fetcher for all quiet topics saves the connection of each read, but `BatchFetcher` with its probes and metadata belongs to one topic,
and the profile below gives readers 0.05 cores. An interval from each writer's own table count needs no coordinator, but with 100 writers nobody would slow down.

## Measurements

One run each, on a busy machine.

| | Before | After |
|---|---|---|
| L3: objects a day (limit 300,000) | 1,959,000 | 218,000, of which 40,000 are the catalog's own |
| L3: level-0 files; merges in 140 s | 2,912; 200 | 289; 0 |
| L3: delay p50, p99, max | 2.2, 10.1, 11.2 s | 24.0, 51.0, 53.2 s |
| L1: longest delay of each round (limit 60 s) | 51 to 348 s on e72d234, not repeated | 7.1, 11.0, 43.3 s |
| L1: longest delay of the busy table; threads of a writer | | 10.7 s; 56 to 60 |

The changes were not run apart. By arithmetic, one writer halves the level-0 files and the interval divides them by five, which is the measured 10.1 times.
L3 over 18 minutes, which include one merge of each table, gave 219,000 objects a day and the same delays.
Without the merge delay, every two files would add a third: 2,590,000 a day for 1,000 tables.

`bench peak --scale 0.001 --quiet-tables 1000 --scan-clients 2 --lookups 10 --connections 30 --warmup 70s --duration 100s` on 11 nodes, with 16,000 partitions on one broker:
freshness p99 **50.1 s**, **1,731,000** files a day, and 10.4 s for the main table. The run ends before the first merge. By the policy, merges add about 130,000 a day.

CPU in 50 s of that run, in cores: both writers together 0.53, of which JIT 0.21, trimming 0.05, readers 0.05, the supervisors 0.04 and the compaction planner 0.03.
So the planner still visits every table; skipping unchanged ones would save at most that. The profile found larger costs elsewhere:

| Cost | Cause |
|---|---|
| 0.50 cores of each query node | `ShardOwnership` asked for every table whether all tables are warm. It now asks once. |
| 0.40 cores of the broker | Segment rolling visits every partition ten times a second. Half was a `statfs` call for each, which is now made once. |
| 0.72 cores of the broker | Garbage collection. Not examined. |

The first two were fixed as described, and not profiled again.

## Faults

100 quiet tables on three brokers received 6,000 records while a writer was killed, a broker was killed, and the other writer was paused for 40 s. The load average was above 100.
Every table had each id once. The delay was 50.5 s at p99 and 61.8 s at most.

## A recorded history

Seven runs of 2.5 to 5 minutes, on eight processes with shortened compaction delays, found no lost, repeated or changed row and no wrong answer. The checker detected its 12 planted violations in each.

| Part | Load | Check |
|---|---|---|
| 26 quiet tables, two on shared topics | Bursts above the quiet rate, committed and aborted transactions, added columns and partitions, trimming; in six runs, checkpoints large enough for two encoding threads | Every id and value; each read against its snapshot's offsets |
| [Daily files](daily-files.md) | Ten days, NULL times, late rows, `DELETE`, a shrinking retention | Row counts and sums by batch and day, against the acknowledged statements |
| [Bulk loads](bulk-loads.md) | Killed and repeated Parquet imports; `COPY FROM` and `INSERT ... SELECT` of 40,000 to 200,000 rows, with rollbacks and kills of their node | The same, and all rows or none |
| [Streamed scans](streamed-scans.md); [reused results](reused-results.md) in six runs | Up to 17 constant texts, with each path forced on two of three query nodes | 4,518 answers against DuckDB |

The faults were kills, pauses of up to 40 s, SIGTERM, network cuts and restarts of all nodes. One run also had emptied, rolled-back and full disks and two catalog restores.
The checker failed that run for 219 errors during the restores, which it does not model: `42P01` from the empty catalog, and one `40001`. Its rows and answers were right.
The longest delay that a read of a quiet table saw was 52 s in that run, and 35 s otherwise.

In 30 snapshots, retention had dropped only a part of an expired day. The checker cannot tell which rows remain then, so it skipped their dashboards.
