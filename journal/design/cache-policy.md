# Cache policy: cold loads, standby data, restarts and eviction

## Problem

On 13 nodes of 2 cores with 96 million owned rows each, no scan finished for 70 s after a cold start, and the load threads used 0.6 core.
Lookups waited up to 60 s behind them. Memory was full, because standby shards were loaded into it too. A restart was fully cold.

The figures below come from a 32-core machine with a load average of 40 to 125, and an object store in memory. Bytes and request counts are
exact; times are noisy, and none was repeated on separate machines. The benchmarks are `CacheBenchmark` and `ScanBenchmark` in the tests of `scan`.

## Cold loads

`CacheBenchmark cold`: 9 million rows, 12 columns, one query at a time. Three alternating processes of six rounds each; ns per row.

| | First round, CPU | First round, elapsed | Last round, CPU | Last round, elapsed |
|---|---|---|---|---|
| Before | 1,468, 1,470, 1,571 | 900, 809, 778 | 464, 436, 431 | 568, 419, 376 |
| After | 1,706, 3,109, 2,257 | 549, 681, 516 | 305, 323, 277 | 102, 106, 85 |

Two changes went in together, and the columns separate them. Decoding page by page into 16-bit codes, instead of through three `long[]` copies
of a column, saves about 30% of the CPU. Read-ahead raises the parallelism from 1 to 3, the number of segments in this benchmark. The thread count had been
the suspect, but it was not the limit: each query asked for one segment at a time.

The first round got **worse** in CPU. It includes JIT compilation, and more threads now run unoptimized code at once. It also shows that a short
test of a new process mostly measures the compiler. What remains in compiled code: `RowOrder` 26%, Parquet decoding 29% (zstd 10%), dictionary
encoding 11%. Sorting a key's sessions as spans instead of rows might save another 10%; not tried.

## Lookups on cold segments

A lookup now builds a private segment from its keys' pages and runs the usual kernels on it. A test shows that it finishes while all scan reads are
blocked. The first version of that test hung; a lookup can share a scan's read of a footer or an index, so those reads now have lookup priority.
Dictionary reads are still shared at the priority of their first reader.

The cache of lookup pages was removed without a measurement. Users rarely repeat, and each page was an entry that eviction sorted under the lock, on an I/O thread.

Warm lookups (p99 200 to 400 ms at saturation) did not improve. The guess is the kernel's run queue, where their threads compete equally with scans.
Alternating `renice` of the scan threads every 20 s gave a p99 of 0.3 to 2.4 s with no pattern at a load average of 125, so nothing was changed.

## Level-0 files

`CacheBenchmark fresh`: a node owns 10,000 rows of each file, in 10 adjacent shards. Per file:

| | Requests | Bytes | Process CPU |
|---|---|---|---|
| Each shard reads its own pages | 12.2 | 657,000 | 51 to 67 ms |
| One read of the node's slice | 4.2 | 382,000 | 49 to 73 ms |
| And dictionary codes remembered per file | 4.2 | 392,000 (after other changes) | 56 to 72 ms |

The last step cut `ValueDictionary.addValues` from 15% to 6% of the cache's profile, which is lost in the noise. The CPU includes compilation and one query; by profile, merging takes
about 28 ms a file and loading 12 ms.

## Standby shards, added nodes and restarts

These are checked by `CacheChurnTest` as bytes that queries fetch, not timed.

| Case | Before | After |
|---|---|---|
| Standby shard | In memory, loaded at once | On disk, rate-limited; 0 bytes at failover for compacted files |
| Added node | Had seen no query, so it knew no columns and reported itself warm | Learns the columns through the layout planner; 0 bytes |
| Next owner with a full cache | No prefetch | Newest rows up to the shard's share; 0 bytes for those |
| Restart | Everything | 0 bytes for compacted files in the manifest |

Dictionary codes are per process, so the manifest stores the dictionaries. One atomic file, written after the blocks that it names, needs no ordering of
`fsync`s: any block that did not survive fails its checksum. Its checksum covers the classes that lay out blocks, because a forgotten version change
would give wrong rows. The price is a cold start after upgrades that touch those classes, and no fixture file, since one would not outlive them.

## Eviction

Weighing the request count by miss cost over size keeps small blocks, which are as expensive to rebuild as large ones. At first it broke scan resistance:
the loader's own acquisitions, repeated read-ahead and rebuilt structure all counted as requests, so small blocks of a one-off scan looked reused.
None of the three counts now.

`ScanBenchmark 60 'mix.*'`, process CPU of the timed passes. Uncapped, the cache holds 18.5 bytes a row, 440 MiB. These are CPU times of single runs, not p99 latencies, and the disk tier
was in the page cache.

| Memory | Disk | CPU | Ratio |
|---|---|---|---|
| Uncapped | | 3.58 s, 4.08 s | 1 |
| 110 MiB (25%) | Uncapped | 5.50 s | 1.3 to 1.5 |
| 64 MiB (15%) | Uncapped | 5.93 s | 1.5 to 1.7 |
| 110 MiB (25%) | None | 34.9 s against 2.05 s uncapped, with 10 queries a shape; with 60, stopped unfinished after 3 minutes | 17 or more |

With both tiers capped, the target of 2 is far out of reach for this design. With log-uniform ranges, about half of the scanned rows lie outside the newest quarter,
and a miss costs 300 ns a row where a hit costs about 1. Only sharing each load among all waiting queries, as in a circular scan, could close that gap; see [shared-scans.md](shared-scans.md).
