# Where the time of the peak goes

**Size: a sixteenth of the full job.** One 32-core AMD EPYC virtual machine with 128 GiB was the largest available. It ran 1.25 to 1.44 billion rows, 125,000 records/s,
300 scan clients and 200 lookups/s on 14 two-core query nodes, 2 writers, and one blob, catalog and Kafka node. A "machine" below is one query node. The nodes share cores, memory and a disk, and talk
over loopback, so these runs cannot show a slow host or a network. [At full size](full-size-peak.md), those decided the tail.

The code is e1bb715b. Each run started new processes, warmed up for 180 s and measured 120 s, too short for a last-level merge. All 150 sampled answers equaled the oracle.

## The table

A cell has the three runs in order. "Typical" is the mean of the requests from the 45th to the 55th percentile, and "slowest" that of the slowest 1%.

| | Funnel, typical | Funnel, slowest | Campaign, typical | Campaign, slowest | Lookup, typical | Lookup, slowest |
|---|---|---|---|---|---|---|
| **Time taken (ms)** | 1,562; 1,434; 1,603 | 2,476; 2,113; 2,382 | 1,551; 1,426; 1,590 | 2,443; 2,095; 2,361 | 5; 5; 5 | 42; 41; 45 |
| **Limit (ms)** | 440 | 440 | 440 | 440 | 1.3 | 1.3 |
| Dispatch: first task sent | 1; 1; 1 | 2; 1; 1 | 1; 1; 1 | 2; 1; 1 | 0; 0; 0 | 11; 9; 2 |
| Scan: half of the nodes done | 1,119; 1,124; 436 | 1,407; 1,614; 922 | 1,099; 1,116; 431 | 1,359; 1,612; 904 | one node | one node |
| Scan: 90% done | 1,466; 1,347; 1,170 | 1,750; 1,993; 1,844 | 1,457; 1,333; 1,142 | 1,679; 1,990; 1,811 | | |
| Scan: the last one done | 1,560; 1,432; 1,601 | 2,473; 2,112; 2,381 | 1,546; 1,421; 1,586 | 2,436; 2,089; 2,356 | 4; 4; 4 | 37; 37; 41 |
| **The long tail** | 94; 85; 431 | 723; 119; 537 | 89; 88; 444 | 757; 99; 545 | | |
| Merge, on the coordinator alone | 2; 2; 2 | 3; 1; 1 | 5; 5; 4 | 7; 6; 5 | 1; 1; 1 | 5; 4; 4 |
| **Up to the 90%, in percent:** computing | 1.5; 1.2; 2.9 | 1.7; 1.8; 2.0 | 0.4; 0.3; 0.7 | 0.3; 0.3; 0.5 | 34; 33; 32 | 6; 7; 5 |
| Running, but off the CPU | 0.3; 0.2; 0.6 | 0.5; 0.5; 0.6 | 0.1; 0.1; 0.1 | 0.1; 0.1; 0.1 | 4; 4; 4 | 10; 12; 14 |
| Waiting for a disk or a blob node | 0 | 0 | 0 | 0 | 16; 16; 18 | 25; 26; 26 |
| Waiting for a core, behind other tasks | 88; 87; 86 | 85; 88; 89 | 89; 88; 88 | 87; 90; 91 | 17; 17; 16 | 5; 7; 5 |
| Sending, with the delay that batches messages | 10; 11; 10 | 13; 10; 8 | 11; 12; 11 | 13; 10; 9 | 30; 30; 30 | 54; 49; 50 |
| **Why the last was last,** in percent of the requests | A longer queue: 95; 97; 100 | The same: 99; 98; 100 | The same: 95; 96; 100 | The same: 100; 96; 100 | Computing: 56; 54; 48 | Sending: 57; 51; 57 |
| Percent that one node was last in | 22; 15; 44 | 90; 27; 61 | 21; 16; 48 | 91; 39; 61 | 9; 9; 9 | 11; 11; 12 |
| CPU of the request's tasks (ms) | 204; 186; 214 | 299; 428; 310 | 55; 50; 52 | 49; 64; 75 | 1; 1; 1 | 2; 2; 2 |

At the clients, the runs had 190, 206 and 185 scans/s, a scan p99 of 2.35, 2.05 and 2.34 s, a lookup p99 of 46, 43 and 46 ms, and a freshness p99 of 11 s.

**Requests wait, and machines compute.** The 32 cores were 91 to 92% in user code, 4% in the kernel and 4% idle, with 0.1% of I/O wait. The disk was busy for 9 to 11% of the time, and loopback carried 73 to 93 MB/s.
Query nodes used 28 to 29 cores, 22 to 23 of them in scan tasks; the others went to sessions, messages, fresh rows and the JVM, which were not told apart. Writers used 0.5 to 1.1.

**The last node had more work, from other queries.** Its own task was rarely larger, and no node had a fault. In the slowest 1% of the first run, one node was last nine times in ten.
The trace does not show why that node's queue was long.

## The limit

With 300 closed-loop clients, the mean latency is 300 times the whole machine's time for one scan.

| Bound | Counting | Mean latency | Measured over it |
|---|---|---|---|
| Hardware | A scan's range had 240 million rows on average. By the workload's shares, about 15% of them match: 22% for a funnel and 10% for a campaign. Reading 4 bytes of each, once, at the measured 95 to 104 GB/s takes 1.5 ms. | 0.44 s | 3.3 to 3.7 |
| Today's kernels | All 32 cores run only scan tasks, which took 110 to 119 ms a scan | 1.03 to 1.12 s | 1.4 |

The 15% and the 4 bytes are estimates, and a design that shares one read among scans or stores their answers could beat the first bound. My first count, 2 bytes for every row of the range, gave 1.5 s,
which the system already reaches, because its indexes skip rows. A lookup's limit is only its measured CPU time.

## Past the peak

One run each, on the same table.

| Load | Scans/s | Scan p50 / p99 (s) | Half / 90% / last node of a typical funnel (s) | What happened |
|---|---|---|---|---|
| 1,200 scan clients | 188 | 6.4 / 7.5 | 5.3 / 6.0 / 6.4 | The queues grow, and throughput holds. Lookup p99 63 ms. |
| 750,000 records/s, and one query node killed | 95 | 3.1 / 6.0 | 1.1 / 2.0 / 3.1 | No query failed, and freshness p99 was 4.4 s. Scan tasks kept 13 cores; the query nodes spent 8 elsewhere. Two nodes were last in 62% of the funnels. |
| 30 varied clients and one heavy user with 100, from empty caches | **4** | **82 / infinite** | 35 / 78 / 112 | **A collapse.** 54 ordinary scans failed or did not finish, and 18 statements got `53000`. A funnel took 2.1 core-seconds instead of 0.2, loopback carried 1 GB/s, and the cores were 15% idle. |

The last is the hard case. The tenfold CPU time and the traffic suggest that ordinary scans kept loading their columns again, and that fair shares of the cores do not protect the cache while it fills. That was not confirmed.
The disk caches were limited to 1 GiB a node, which probably made it worse.

## What stands in the way

1. **The funnel kernel.** Funnels are 40% of the scans and 73% of their CPU time. Perfect coordination gains at most 1.4 times, so twice the limit needs cheaper kernels. [Earlier designs](peak-scan-cost.md) gained 1.1 to 1.3.
2. **Uneven queues.** In the third run, half of the nodes were done after 27% of a scan's time. Here, idle nodes lend their cores to the busy ones; separate machines cannot.
3. **Cold caches beside costly queries,** above.

Nothing was changed for speed.

## Method

[trace.patch](where-the-time-goes/trace.patch) makes each node log the times of its queries, calls and tasks on the machine's monotonic clock. It is not in the product, and its overhead was not measured.
A task is running while any of its steps is, else reading while any waits for a read, else queued. "Sending" is the rest of the time from the query's first task to this task's reply. The 90% is the 13th of 14 nodes.
The cause is the part in which the last task most exceeds the median of the others. Times are the coordinator's; the clients saw about 5 ms more.

```sh
git worktree add ../traced e1bb715b && cp -r journal/design/where-the-time-goes ../traced/journal/design && cd ../traced
git apply journal/design/where-the-time-goes/trace.patch
python3 journal/design/where-the-time-goes/measure.py results --scale 0.0625 --nodes query=14,blob=1,writer=2,catalog=1,kafka=1 \
  --dir lake --set cache.disk_size=1GiB --warmup 180s --duration 120s --grace 20s --samples 24
```

The other loads add `--scan-clients 1200`, `--ingest-factor 6 --kill query-3`, or `--varied-clients 30 --heavy-clients 100`. [bandwidth.c](where-the-time-goes/bandwidth.c) measures the memory.
