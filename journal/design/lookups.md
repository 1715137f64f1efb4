# Lookups: latency beside scans, and CPU time

**Problem.** Lookup p99 was 358 ms at 510 cores and 140 to 170 ms at 32, on `blob,query` machines whose cores scans saturate. In
`bench peers` a lookup cost 16 ms of process CPU, 0.70 times DuckDB's rate.

Local figures are from a 32-core machine with a load average of 30 to 600. Medians repeat there. A p99 of 500 lookups does not.

## Latency

The reproduction is `bench peak load --scan-clients 24 --lookups 15` at scale 0.0015 on three `blob,query` nodes, each pinned to one core.
Options were applied to the threads of the running nodes, in two rounds of 35 s.

| Scan, large-load and maintenance threads | p50 (ms) | p99 (ms) | Kept |
|---|---|---|---|
| Normal priority | 19, 13 | 114, 79 | |
| Nice 10 | 8, 7 | 118, 47 | Yes |
| Nice 10 and a 10 ms slice (`sched_setattr`) | 6, 7 | 30, 26 | No |
| The same, and the compilers too | 6, 7 | 216, 35 | No |
| `SCHED_IDLE` | 7, 6 | 68, 68 | No |

The p99 column cannot separate these, so a thread that wakes and computes for 1 ms was timed beside a spinning one. Its delay, mean and p99, was
0.88 and 4.1 ms at equal priority, 0.16 and 1.5 at nice 10, 0.12 and 0.2 with the long slice, 0.11 and 1.3 at nice 19, and 0.11 and 0.2 with `SCHED_IDLE`.
Nice 10 has most of the gain. The slice needs Linux 6.12 and a system call number for each architecture. A lower weight makes priority
inversion worse: a preempted thread that holds a lock, or has yet to reach a safepoint, waits about 9 slices of a competitor at nice 10 and 340 with `SCHED_IDLE`.

Threads inherit their nice value. The pools that scans can feed (small loads, lookup loads, RPC event loops) therefore start their threads in advance.
Small loads keep normal priority, because a lookup that finds a level-0 file unloaded pays remote reads. A carrier of virtual threads may still
inherit the low priority; lookups use none.

| Other change | Measured | Kept |
|---|---|---|
| The C2 thread at nice 5. It takes a quarter of a core for minutes after a start. | Seconds 30 to 100 after a restart: p50 18 and 15 ms to 11 and 12; p99 90 and 60 to 42 and 71. Scans were no slower. | Yes |
| `-XX:SweeperThreshold=50`. At 37 MB of compiled code the JVM starts a full collection. | One pause of 220 to 250 ms a node before; 53 pauses of 300 ms on average in a run on one-core virtual machines | Yes |
| `-XX:+AlwaysPreTouch` for heaps up to 6 GiB | In that run's logs, young collections that promoted over 25 MB took 4.0 ms a MB into untouched pages (median 216 ms, n=234) and 0.7 ms a MB into reused ones (28 ms, n=66). The flag itself was not timed there. | Yes, but not in a local cluster, whose nodes share memory |
| Page reads of up to 512 KiB, not 128, use the control connection. One page of all columns is about 200 KB, so it queued behind bulk reads or opened a second connection. | Not measurable on loopback | Yes |

With nice 10 and the other changes of that hour, but before the three JVM changes, a 120 s run gave p50 8 ms and p99 48 ms, against 24 and 150 ms in a 60 s run at the start.
The final code gave 6 and 29 ms, and in the next 120 s 4 and 18 ms, at a load average of about 40 and with faster scans. Its longest pause was 40 ms.
Ordinary young pauses are 10 to 35 ms and under 1% of the time.

**Wrong guess:** that a key's many files cost many requests. A warm segment holds its keys, times and file positions, so a lookup reads only the
files that have its result rows, in one round trip. It reads every file of a segment only while that segment is cold. On 13 cold machines at 200 lookups/s
those reads competed with the cache's loads and doubled the time to the first scan; that is not solved.

**Not built:** hedging a lookup on the standby, which is usually colder than a slow owner, and reading the ranges of one request from disk in parallel.

## CPU time

On warm code a lookup cost about 4.0 ms, and its profile is flat:

| Part | ms |
|---|---|
| Session thread: parse, bind, plan, encode rows | 0.9 |
| Driver: find rows, decode pages (decompression 0.15) | 0.8 |
| Virtual threads that start the stage and the task | 0.7 |
| Event loops of the query node | 0.5 |
| Catalog read, with the client's thread | 0.4 |
| Blob node | 0.3 |
| Timers | 0.1 |
| Idle work of the three processes | under 0.1 |

A third of the query node's samples were in parking, waking and socket calls. The compiler adds 3.6 ms a lookup over the first 3,000, 2.0 over the next,
then 0.7 and 0.4. **Wrong guess:** that page decoding dominates. It is under a tenth of the mix, so decoding only the selected rows was not built.

The same build cost 4.5 ms in a run of three shapes and 7.0 ms in a run of all, where the wide columns fill the cache's memory. Two things go wrong then:

| Change | Measured |
|---|---|
| An output column whose block is a disk file of over 1 MiB comes from pages. A lookup used to read the whole block, such as 100 MB of URLs, for its 100 rows. | Not timed alone |
| A segment that lookups keep missing returns to memory. Its keys and file positions lose against scanned blocks, and nothing brought them back. | The misses cost 0.4 ms a lookup in loader threads and doubled the blob node's share |
| Stage and task start on the session and driver threads | The 0.7 ms above |
| No exception is built for each query's timeout and close; the wait for tasks needs no timer; a lookup's fragment is not compressed | 2.5%, 2% and 3% of the profile |

Left: a thread hand-off on each side of the catalog read (7%), the plan's JSON (6%), and a second driver thread for each task. The goal of 5 times
DuckDB's rate is about 1.6 ms; meeting it in every run needs a path that skips most hand-offs. The benchmark's method is unchanged.
Its final runs gave 2.0, 2.3 and 1.5 ms against DuckDB's 8.1, 8.1 and 11.4. Two earlier runs on a quiet machine, with fewer shapes, gave 3.3 and 2.6 times DuckDB's rate;
the second also gave only 0.50 on grouping by URL and 0.54 on the large result, before the last row of the table below.

## Varied lookups

User lookups measured 1.0 to 1.7 times the best peer, after 1.8 to 2.9. **Wrong guess:** a regression. The cause was a shorter warm-up: in 30 s the compiler
is still a third of the cost. These are single runs of `bench peers --profile reference --shapes 'lookup_.*'` at a load average of about 80, against saved peer costs.
One compilation can change a shape's cost by half.

| Build | Warm-up (s) | One user (core-ms) | Geometric mean speedup |
|---|---|---|---|
| Before the inlining limits and the value index | 30 | 13.5 | 0.48 |
| Start, two runs | 30 | 17.9, 13.3 | 1.24, 1.22 |
| With the inlining limits overridden | 30 | 22.9 | 1.05 |
| No C2 for SQL, RPC and library code; not kept | 30 | 17.3 | 1.20 |
| Less inlining everywhere; not kept, because warm scans get slower | 30 | 14.7 | 1.42 |
| C1 only; not kept | 30 | 10.2 | 1.49 |
| Start | 60 | 12.1 | 1.61 |
| Start, with a profiler | 90 | 9.7 | 2.31 |
| Both changes below | 90 | 8.0 | 3.04 |

The last build gave 2.39 on `visitors` and 3.49 on `no-sessions`; the least speedup of any shape was 1.77. These tables' files had no secondary indexes.

- **A top-N or a lookup runs over groups of shards.** Each shard used to build its own operators, wake a thread and fetch the pages of its own top rows.
  A row stream overlaps the page reads of its shards. The cold shards of a group are still opened one by one; that latency was not measured.
- **A value index counts only its candidates as scanned.** A cached id column reported every row, so `SelectiveFilters` queued warm session and order lookups as scans.
  They now run as lookups. Their latency beside scans was not measured.

Core-ms of one fixed query a shape, as the mean of runs 621 to 1,220, on three clusters at the same time:

| Build | One user | By day | 20 users | 200 users | Session | Order |
|---|---|---|---|---|---|---|
| Start | 7.8 | 6.2 | 36.5 | 11.4 | 10.5 | 11.4 |
| Both changes | 7.5 | 6.8 | 17.4 | 9.1 | 9.8 | 10.5 |
| Also no inlining of blob, catalog, RPC, Netty and Jackson methods; not kept | 8.0 | 6.6 | 18.1 | 9.8 | 10.2 | 10.8 |

Left, for one user: the session thread 2.0 ms, the driver 1.8, RPC and blob threads 1.2, the catalog read 0.4, and background threads under 0.3, in about 30 context switches.

## Queries off the tuned path

CPU seconds a query on a warm 4-core node, each step on top of the last. DuckDB took 1.53, 0.82, 0.47 and 0.36 on the same cores.

| Change | Group by item | Group by URL | Distinct sessions | Small join |
|---|---|---|---|---|
| Start, with the two-round top-N | 3.06 | 2.69 | 0.45 | |
| An array in place of the hash table for one integer key that spans at most 2^24; a dense filter gathers rows and builds no ranges | 2.02 | | | |
| The top-N's cutoff from a heap. Guava's `Quantiles` is very slow when most values are equal. | | 1.86 | | |
| `SELECT DISTINCT` reads one row of a run in which its columns are constant | | | 0.35 | |
| Text keys in 256 KiB pages; local partitions skip the network; no bounds for a measure that ties at the top; slots quadruple up to 2^20; a dictionary is hashed once | 1.75 | 1.10 | 0.24 | 0.64 |
| Top-N ties compared in a loop of their own; scattered text is prefetched; sums list their non-NULL rows first | | 0.98 | | 0.50 |

The array is built only after a 64th as many rows as it has slots, so that a small input does not pay for clearing it. Its probes still take
a quarter of the time, in cache and TLB misses.

Every URL of that query is unique, so its partial aggregation removes nothing and costs a fifth of the time. Skipping it was not built: the first rows of
200,000 uniform keys look just as unique, and passing those through would multiply the exchange. Faster text formatting gained the large result under 5%.
