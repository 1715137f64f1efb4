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
that has used 500 ms on every core of a node falls back to a fair share. Lookups use a separate scheduler.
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
| 10-second cells of event time, dealt out in turn | Chosen. A row's owner never changes, and a cell is complete on one node, so a funnel can reduce it to a few witness events. |

## Exchange: decided by the size of the output

An all-to-all exchange costs (nodes x partitions) calls, which is waste for a result of 50 groups. A task therefore returns
a small output in its reply and keeps a large one. The next stage runs on the coordinator if everything came back inline,
and otherwise on as many hash partitions as the bytes justify. A join runs its build side first and broadcasts it if it is small.
No cardinality estimate is involved, so there is none to be wrong.
