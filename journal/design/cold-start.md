# Cold starts, old files and rare columns

At 48cf409, no scan on 26 two-core machines finished for 96 s after a cold start.

**Method.** One query node pinned to two cores of a busy machine, with 7 GiB, 100 to 110 million rows, the blob node on the same machine, and
`bench peak load --lookups 8` at scale 0.005. Unlike a real node, it coordinates all 300 clients and has no standby shards.
Each row is **one run**, and the kernels changed between runs. Times count from the start of the load. Steady p99 is 3 to 4 s.

## Cold start

Until the first scan finished, loads took 15 core-seconds, scans and index builds 20, and the optimizing compiler (C2) 25. C2 still took a third of the CPU after 70 s.

| Change, cumulative | Ready after (s) | p50 of the first 10 s with finished scans (s) | Scans in the first 40 s | First 10 s with p99 under 5 s ends at (s) |
|---|---|---|---|---|
| None | 7 | 38 | 24 | Not within 70 |
| Warm-up on synthetic rows | 33 | 28 | 749 | 60 |
| No passes while the cache fills; bounded inlining; two C2 threads | 35 | 7 | 1,188 | 50 |
| Columns in use stored in the catalog | 35 | 6 | 2,005 | 50 |
| The final code | 34 | 5 | 2,140 | 40 |
| The same without the warm-up; the load began about 20 s after ready | 4 | 7 | 1,214 | 50 |

The warm-up moves work before the ready signal and removes none, so it does not help clients that wait for the first node. It protects those of a
rolling restart. The three parts of the third row were not run apart. Passes made every scan wait for all loads, although nothing was evicted; in arrival order small ranges finish first.

Single compilations took up to 3 s, because each index builder inlined block allocation, and each page iterator the whole decoder. Twenty rounds of the warm-up alone, on two cores:

| Option | C2 (core-seconds) | First round (s) | Verdict |
|---|---|---|---|
| None | 28.8 | 7.6 | C2 is busy throughout, so this total hides gains. |
| No inlining of block, reader and page methods | 26.4 | 6.8 | Kept. Compiling the cache fell from 6.6 to 2.9 s. |
| `FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9` | 20.1 | 5.5 | Late rounds were about a quarter slower. |
| `InlineSmallCode=1000` | 27.7 | 8.2 | No gain |
| Fewer loop optimizations | 27.7 | 8.1 | No gain |
| `Unsafe` instead of memory segments | 28.0 | 7.6 | No gain |
| JDK 25's ahead-of-time cache, trained on the same run | 26.9 | 7.6 | No gain for a training run per installation. It holds no compiled code. |

### On six machines

[The method](capped-caches.md#problem) is that of the capped caches, with default sizes; one run each.

| Code | p50 / p99 (s) in the 10 s before 50, 60, 70, 80 and 90 s |
|---|---|
| `c112cc6`, no stored columns in use | 17 / 44, 8.0 / 12, 2.3 / 12, 2.3 / 20, 3.2 / 3.9 |
| New sessions are regular while a node warms up; stored columns; span prefixes built in one pass | 4.0 / 6.4, 3.2 / 3.6, 3.2 / 4.2, 2.4 / 3.5, 2.1 / 3.2 |

The tail of the first row appears when most sessions have finished four scans, which suggests that the others waited in the short level. The three differences were not run apart.
What remains is compilation: C2 took a third of the CPU in the first minute. A third of its time after the warm-up went to methods that it had compiled before, and no method had over 4%.

### Higher thresholds for the optimizing compiler

On `bench query-node` with 300 clients, a cold node spent 80 core-seconds in C2, against 8 on loads from pages, 2 on stored segments and 9 on required indexes. So a cold stored load takes 24 ns a row, and is the smallest part.
C2 ran 7,900 compilations in 90 s, and no method had 2% of their time.

Fourteen variants ran side by side, each on two cores of a quiet machine and after the server's 30 s of warm-up. Each cell has three runs, in which the variants changed cores.

| Variant | Scans in the first 60 s | Scans/s in seconds 70 to 100 | Compilers' elapsed time (s) |
|---|---|---|---|
| Defaults | 1,810; 2,200; 2,630 | 97, 121, 119 | 158, 150, 149 |
| Without the warm-up | 800; 1,000; 1,100 | 75, 94, 87 | 151, 144, 147 |
| C2 at the priority of scans | 1,510; 1,970; 2,760 | 117, 127, 121 | 200, 206, 199 |
| 22 more patterns that are not inlined | 1,940; 2,200; 2,130 | 113, 130, 129 | 153, 146, 146 |
| Fourfold invocation thresholds | 1,980; 2,010; 2,340 | 123, 118, 113 | 117, 117, 112 |
| **Fourfold thresholds of invocations and loops (kept)** | **2,080; 3,230; 3,060** | **110, 124, 111** | **103, 102, 98** |
| Tenfold, but the default minimum of invocations | 2,380; 3,320; 3,170 | 110, 111, 123 | 72, 71, 70 |
| Fourfold, and C2 at the priority of scans | 2,190; 2,990; 3,460 | 111, 123, 126 | 120, 135, 116 |
| Fourfold, and those patterns | 2,310; 2,320; 3,320 | 118, 113, 131 | 97, 97, 93 |
| Fourfold, `InlineSmallCode=1200` | 2,340; 3,980; 2,310 | 122, 133, 113 | 83, 82, 84 |
| Fourfold, one C2 thread | 2,300; 2,890; 3,050 | 115, 115, 109 | 91, 91, 89 |
| Fourfold, `TypeProfileLevel=0` | 2,600; 3,470; 3,200 | 104, 113, 119 | 102, 100, 95 |
| Fourfold, `-UseProfiledLoopPredicate` | 1,820; 3,670; 3,200 | 110, 143, 131 | 108, 99, 94 |
| Fourfold, no uncommon traps | 1,710; 2,210; 2,100 | 48, 96, 42 | 81, 86, 77 |

The fourfold thresholds won each run by 15 to 47%. No addition is beyond the noise, and several may cost speed later. **They did not shorten the cold start of 216 nodes**, which waits for its slowest machines:
in its first 30 s a node gave 47% of a core to the kernel, 43 to C2 and 28 to scans. See [background-loads.md](background-loads.md#on-216-nodes).

## Old files

Each commit listed and covered a shard's whole history, each scan opened a reader per segment, prefetch filled both tiers, and the shard count doubled with the rows.

Views per time range were not built: lookups need the view of all time at every version anyway, and file sets that straddle a range's start would be cached twice. Instead the
catalog keeps each shard's listing per manifest, a view reuses the compacted sets of the previous one, and a scan takes the prefix of sets that reach its range.

With 11,137 entries from `bench peak old-files`, views, listings and maintenance took about 1% more of the CPU samples. Throughput was 107 scans/s against 119, but of different
builds, and runs on this machine vary by more than that. A split still starts cold; it now happens only while a table is small, for a new hot bucket, or when the cores double.

On one build, `a3b4020`, the cost ratio of the medians is **0.99** (goal: 1.1). Two local clusters had one query node with `node.cores=2`, not pinned, and 100 million rows; one also had the 11,655 entries of `bench peak old-files`.
They alternately ran `bench peak --dir D --scale 0.005 --lookups 0 --connections 300 --samples 0 --warmup 65s --duration 30s`, beside a benchmark that used about 10 of the 32 cores.

| Old files | Core-milliseconds a scan | Scans/s | p99 (s) |
|---|---|---|---|
| None | 11.8, 11.0, 9.9 | 249, 262, 288 | 1.49, 1.41, 1.31 |
| 30 days | 10.9, 11.6, 10.7 | 265, 247, 271 | 1.30, 1.50, 1.53 |

## Rare columns

With 30 varied clients, three queries made any column "in use". It was then prefetched for all shards on the loader's threads, which no scheduler accounts for, evicted the working set and turned
on passes for all tasks. With `cache.memory_size=1700MiB`, just above the reference mix's 1,450 MiB:

| | Reference scans/s in the first 60 s with varied clients (147 before) | Their p99 in the first 20 s; later (s) | Varied scans in that time |
|---|---|---|---|
| Before | 36 | 19; 6 to 23 | 101 |
| Rare columns load on the scan's core and are evicted first | 108 | 8; 3 to 4 | 51, the slowest over 60 s |

Rejected unbuilt: charging every load to its task, which would make ordinary scans expensive after a failover; and ranking by requests per block, because an ordinary column's oldest
segment has no more than a rare column's newest. The limit of 1% lies near the least used columns of the reference mix, at an estimated 2.5%.

Two mistakes showed only on separate machines. Warm standbys keep the memory nearly full, so "any load into a full cache" turned passes on for good; now only loads of evicted blocks count.
And stored columns of an earlier workload were prefetched for minutes; now a node ignores them once it has its own counts.

## Capped caches

| Memory and disk, each | p50 / p99 after 70 s (s) | Loader's share of the CPU |
|---|---|---|
| 380 MiB (25%), three runs, by 10 s | 6 to 9 / 7 to 10 | 20% |
| 190 MiB | 12 / 13 | 28% |

The files were on the same machine, as they are for a `blob,query` node. Eviction and load concurrency were not changed for this case, and remote files were not measured. See [capped-caches.md](capped-caches.md) for separate machines.
