# The wall time of a backlog, and the CPU of ingest with compaction

## Problem

`bench ingest --duration 40s --cores 4` saved 26% fewer records a second than on e72d234, at equal CPU time ([cost-of-the-merge.md](cost-of-the-merge.md)).

## Cause

Temporary log lines at each fetch, seal and commit gave the same phases in both versions: 3.3 to 4 s of reading, 1 s until the burst counts as ended, and about
2.5 s in which **one thread** encodes the last full checkpoint while three cores are idle. Reading was uneven too. The first responses have room for only two to four of the
16 partitions, and the first rebalance counted the others as idle: the readers got 1, 1, 7 and 7 partitions, or 1, 5, 5 and 5, for 3 s.

The versions differed in the first checkpoint, which is sealed after 0.7 s: 168 to 228 MiB against 278 and 301 on e72d234. The last one is larger by as much,
so a later start counts twice. That explains about half of the gap, from five rounds. The fingerprint fetch of each moved partition is the likely reason; it was not isolated.

## Changes

1. A checkpoint's columns are encoded on up to four threads. The file has the same bytes. The further buffers are limited to half the size of the rows.
2. A partition of unknown lag counts with the mean lag of the others.

Four builds at the same time, 12 rounds each with `--no-compaction`, at a load average of 60 to 100 on 32 cores. Medians and ranges in thousands:

| Build | Records a second | Records a writer core-second |
|---|---|---|
| e72d234 | 734 (646 to 1,014) | 409 (347 to 441) |
| Neither change | 628 (502 to 693) | 395 (336 to 435) |
| Threads | 735 (576 to 826) | 387 (329 to 414) |
| Threads and weights | **886** (748 to 1,076) | 388 (339 to 428) |

The threads gain 17% for 2% more CPU time, and the weights another 20%. CPU time a record is 5% above that of e72d234.

**A failed first version** divided the cores among the checkpoints that were being encoded. With even readers, three start together, so the last one got a single thread.
Pinned to eight busy CPUs each, the four builds then gave 613, 534, 610 and 486.

## With compaction: the goal of 300,000 a core-second is missed

Before these changes, under a profiler on the busy machine, rounds with two rewrites gave 144,000, against 145,000 and 158,000 on e72d234. The writer's samples, at 1.1 to 2 rewrites:

| Part | Share | Of which zstd | e72d234 |
|---|---|---|---|
| Merges, with 1.9% for secondary indexes | 38% | 18% | 40% |
| Sorting and encoding level 0 | 21% | 8% | 21% |
| Fetching and parsing | 21% | 9% | 21% |
| JIT compiler | 9% | | 7% |
| Uploads and garbage collection | 8% | | 8% |

No Java method has over 2%. The goal is 3,330 ns a record. The best quiet figures are 2,000 ns for ingest and 880 for each merge, so 3,760 with two rewrites; a daily file adds a third.
The remaining options cost bytes or a rewrite of the parser; [ingest-hot-path.md](ingest-hot-path.md) and [compaction.md](compaction.md) list them. None was built.
