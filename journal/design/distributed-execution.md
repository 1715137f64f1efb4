# Distributed execution

## Scheduling: arrival order, not fair sharing

**Problem.** The target is p99 with 300 closed-loop clients whose ranges span 200x. The p99 query is one of the
largest, about 5x the mean range.

**Options**, by calculation for 400 cores and a mean cost of 2 core-seconds:

| Policy | Mean latency | Latency of a 10-core-second scan |
|---|---|---|
| Fair sharing | 1.5 s | 7.5 s (1.33 cores each) |
| Shortest first | 1.5 s | unbounded in a closed loop |
| Arrival order | 1.5 s | about 1.6 s |

The mean is fixed by Little's law, so a policy only moves latency between queries. Arrival order gives every scan about
the mean. It also keeps only a few tasks per node in memory. Its weakness is a query that runs for minutes, so a task
that has used 500 ms on every core of a node is postponed. Lookups use a separate scheduler.
Requests carry the query's age, not its start time, so clock skew does not reorder anything.

## Ownership: a stored layout, not consistent hashing

The starting design used bounded-load consistent hashing. A layout stored in the catalog replaced it for three reasons:

- Hashing scatters a node's shards. A fresh file holds about 1,000 rows per shard at full size, less than one page, so
  scattered shards read every page several times. A contiguous run reads it about once.
- In a closed loop the slowest node sets everyone's latency, and machines differ by up to 2x in speed. Only measured
  load can correct that.
- A move can be announced first, so the next owner warms its cache before it gets traffic.

## Hot keys: stripes by event time

One key with 5% of 20 billion rows does not fit one small node's cache. Options for dividing it:

| Option | Assessment |
|---|---|
| By file | Compaction changes the division, which invalidates the cache. Funnels cannot merge, because late rows make files overlap in time. |
| By long time ranges that overlap by the funnel window | Exact, but the overlap depends on the query, and fresh traffic still hits one node. |
| Lower and upper bounds of the level, then a second round for undecided keys | Exact, but needs a second round on most queries. |
| Short cells of event time, dealt out in turn | Chosen, and revised below. A row's owner never changes, and a cell is complete on one node, so a funnel can reduce it to a few witness events. |

## Exchange: decided by the size of the output

An all-to-all exchange costs (nodes x partitions) calls, which is waste for a result of 50 groups. A task therefore returns
a small output in its reply and keeps a large one. The next stage runs on the coordinator if everything came back inline,
and otherwise on as many hash partitions as the bytes justify. A join runs its build side first and broadcasts it if it is small.
No cardinality estimate is involved, so there is none to be wrong.

## What the machines showed

All runs are `bench peak` on shared VMs; each figure is one run, and changes were not always measured alone.

**Wrong guess: stripes are free.** The first design had 10-second cells and witness events. Cells that short cut sessions to three rows, which
defeats the run-based kernels. Cells became 30 s, buckets are striped only when one node cannot balance them, and funnels use the bounds that
were rejected above: for a bot they nearly always meet, and the second round is small. At 64 cores the two nodes with stripes still held
throughput to 30 scans/s until the balancer had moved their other shards (48 scans/s, against 60 at 32 cores). The layout now counts a stripe row twice.

**A long task starved.** Its deadline moved by its CPU time multiplied by the number of tasks. A query that paid for a cold cache waited 53 s while
the others took 1 s. Long tasks now share about half a node, and a deadline never passes the present.

**Hedging on latency alone is harmful when nodes differ in speed.** A slow node's queue looks like a stall, so standbys loaded shards that they did not need.

| Rule | Result at 213 query nodes |
|---|---|
| Five times the median, and this coordinator has had no reply from the node for 10 s | About 6 hedges a query, because a coordinator has 1.4 queries in flight. 34 scans/s and p50 about 9 s in minutes 6 and 7, read from one load machine's log. |
| The worker itself reports no finished scan for 10 s; the balancer also moves shards off nodes that are still warming | No hedges. 32.4 scans/s and p50 9 s over 8 minutes. |

So the second rule gained no throughput: the surplus hedges had been balancing load by accident. It stays because it does no duplicate work.

**The limit at 510 cores is the slowest node of the moment.** Query nodes were 52% busy. Sampling all queues every 3 s showed two to four nodes
holding 300 to 500 tasks while the median held 0 to 70, and a different set every 15 to 30 s. Profiles of three such nodes showed ordinary kernel
work, no loading, and 5 to 11% steal time. A fixed loop ran 2.3 times slower on the slowest of 13 nodes than on the fastest. The balancer acts over tens
of seconds and cannot follow that. Cache memory was also full on the median node, so fast nodes had no room for more shards.
The balancer's 10 s samples may add noise of their own; that was not separated from the machines' noise.

## Warm standbys: routing by queue length

**Options.** Moving shards faster was rejected, because each move costs a load and index builds. A worker that declines tasks knows its queue without delay,
but each declined task becomes one more task elsewhere, and fixed cost per task is what limits one-core nodes. So replies carry the queue length, and the sender
adds a shard to the standby's task with a probability proportional to the difference. By calculation, that is stable while reports are younger than about one scan latency.

**Alone**, at `b7883f4` on 32 cores (scale 1/16, 90 s measured), in the order run:

| Run | Cache memory | Scans/s | p99 (s) | Busy query cores of 26 |
|---|---|---|---|---|
| Off, cold start and still warming | 3.0 GB | 47.8 | 11.0 | 18.9 |
| On | 4.6 GB | 69.1 | 8.0 | 21.9 |
| Off | 4.6 GB | 60.7 | 7.9 | 20.0 |
| On | 4.6 GB | 68.0 | 6.7 | 22.0 |

The like-for-like gain is 12 to 14%, from two runs against one. The first pair suggested 45%, which was mostly warm-up. It needed the larger cache, because owned shards
took 25 bytes a row; at 14 the default has room. Averaging the balancer's load over a minute was not tried.

**All changes together** ([kernels](funnel-kernel.md), [covering indexes](aggregate-kernel.md), [fan-out](fan-out.md), [priorities](lookups.md)), in scans/s and p99:

| Commit | Warm-up | 32 cores | 32 cores, no skew | 64 cores |
|---|---|---|---|---|
| `9d7d17c` | 150 s, first scans after 140 s | 38.7, 17.5 s | | |
| `602dad1` | 90 s after an earlier load | 65.7, 7.4 s | | |
| `f27d749`, 12 lookups/s, mixed JVM flags | 150 s | 78.9, 6.7 s | | |
| `71b5f25` | 240 s | 78.5, 10.7 s | 85.0, 6.6 s | 99.2, 4.8 s |
| `5f9e347` | 230 s | 101.4, 7.0 s | 103.0, 5.2 s | 102.6, 4.9 s |

In the last 32-core run, the node with the longest queue was most often one with 8 to 20% steal time that was still compiling, five minutes after its start.

**Compilation.** The optimizing compiler takes 50 to 100 CPU-seconds a node. Reading native memory through `Unsafe` instead of a memory segment changed nothing
(57 against 54 s in the first 200 s, four or five nodes each). Less unrolling, unswitching and inlining cut it to 36 s. That was not adopted, because its cost in warm speed was not measured.

## 1,000 one-core machines: one attempt, no measurement

A rehearsal with 57 one-core query nodes at scale 1/16 (`d03c141`, 13 lookups/s) gave 48.7 scans/s and p99 12.4 s in its fourth minute, then 70.7 and 7.1 s. It showed that nodes
with stripes chose a wrong cluster column, and that combining, compiling and two tasks a query starve a slow node's scans.

The budget allowed 30 minutes of 1,000 machines, and starting and provisioning them took 14. Then 940 nodes were started at the same moment, and after 100 s only about a quarter
were ready; [catalog-relays.md](catalog-relays.md) has the probable cause. The start command's timeout then killed a catalog member, which was an operating error. With 13 minutes left,
against about 10 for a backfill, a warm-up and a minimal measurement, I gave the machines back and spent the rest on the 512-core run. The last sample, read only afterwards,
showed the catalog ready with heartbeats from all 940 nodes, about four minutes after their start. No row was loaded and no query ran.

For the next attempt: start the catalog first, allow 45 minutes of machine time, and expect lookups to suffer from the delay of first packets between machines.
