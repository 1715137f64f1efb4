# One memory budget per process

**Problem.** On 26 `blob,query` machines of 8 GiB under the peak load, 15 more clients that read URLs and map values made the kernel kill
a third of the nodes. No metric showed the rise. Separately, single statements could end a node, and a query alone on the cluster was told to retry.

## What was not counted

One query node with `node.cores=2` and `node.memory=4GiB`, `bench peak --scale 0.003 --scan-clients 40` (61 million rows), and 15 clients with funnels on
URLs, map values and sessions. One run each on a busy host, with native memory tracking and `/proc/PID/smaps`.

| Build | Result |
|---|---|
| 48cf409 | `OutOfMemoryError` within 10 s. A text load held three copies of a 130 MB column, on each load thread. |
| 48cf409 with a 3 GiB heap | Slabs grew to about 3.1 GiB against a limit of 2.1, while the cache metric showed 1.7. All else outside the heap: 0.3 GiB. |
| Resident-page limit, reserved loads, two-pass text encoding | 3.4 GiB resident in all; 104 of 104 added queries succeeded. |

A URL block was larger than a slab, so it took a new one, and the eviction that made room left only holes in the old slabs.
Malloc arenas, Zstandard contexts and direct buffers (8 MB) were wrong guesses.

| Option for the slabs | Verdict |
|---|---|
| Count whole slabs and evict until one is empty | Not built: one URL scan would evict the working set. |
| Return only whole 2 MiB pages | Not built: most blocks are 0.2 to 8 MB, so few holes contain one. |
| Return 64 KiB pages of the largest holes, only at the limit | Chosen. A partly returned huge page needs `MADV_NOHUGEPAGE`, or the kernel fills it again. Under this load up to 0.3 GiB lost huge pages. |

Surviving is not yet fast: uncompressed URLs thrash the cache (27 GB evicted in about two minutes), and the other scans went from 0.2 to 7 s.

## Statements and values

- Catching `OutOfMemoryError` was rejected: it can strike a thread that is changing a dictionary or the catalog replica. The process still exits on one.
- Messages reserve 8 bytes a byte and 256 a token, an estimate from the objects involved. Prepared statements keep only their text.
- A constant is folded only if it is at most 1,024 characters longer than its arguments, so a plan stays proportional to its reservation.
- The size of a function's result is unknown in advance and kernels have no query context. Evaluations above 8 MiB therefore take one of a few permits.
  Reserving from the pool instead would have let the threads of one query refuse each other.

## A query alone

It filled the pool by itself in three ways: the limit was per task; held outputs stayed on the heap twice, whole and partitioned; and all
hash partitions started at once. The limit is now per query and node, outputs spill, and partitions run in waves.

An operator that overflows has not produced a row yet, so its input can be computed again straight into four spill partitions, even if it is not deterministic.
That repeats a prefix of the input, but costs nothing when memory suffices and needs no serialized accumulator state. Scans still use passes over the cache.
These changes were not timed separately.

`LEFT JOIN LATERAL` had another cause too: the subquery ran for all outer rows, not only those that pass `WHERE`.

**Still in memory:** one window partition, one join key, one group's `string_agg` or `array_agg`, and plans that read no stored table.

## Blob replicas beside queries

Splitting `--role blob,query` into two processes automatically was rejected: it changes node ids and ports under existing deployments, and a second JVM costs
about 0.3 GiB of a 4 GiB machine. The operations guide describes the two-process layout instead.
