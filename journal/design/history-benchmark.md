# Design of the history benchmark and the analysis class

Every peak figure came from a table under three hours old whose scanned columns fit in memory. `bench history` runs the same job on 30 days with caches of 10% and 15%.
The figures here are single runs on eight cores of a busy machine, with 10 to 30 million rows. They test the tool, not the product.

## The files of 30 days

| Option | Result |
|---|---|
| A fixed layout, as in `bench peak` (32-minute windows, late rows apart) | Not built. It is right at 2 million records/s, but at 116 to 3,900 the product never separates late rows. It would have hidden that. |
| Level-0 files that the cluster compacts | Not built. It encodes each row three times, and the policy depends on file ages, so 30 days in 10 minutes give another layout. |
| Replay on metadata (chosen) | 260,000 checkpoints go through `CompactionPolicy` and `BucketPartitioner` by way of `MergePreview`. Only the remaining files are written. |

| Rows | Replay | Files | Mean time span of a level-2 file |
|---|---|---|---|
| 304 million | 5 s | 133 | 3.1 days |
| 1.01 billion | 4 s | 396 | 2.9 days |
| 10.1 billion | 26 s | 3,567 | 2.9 days |

Writing 30 million rows took 13 s. The replay generates the time of every event, because one late row in a night's checkpoint decides with which files it merges.
Sizes and the shares of bucket ranges come from samples. It models one writer, merges without duration and no cutting of an oversized hot bucket, and it has not been compared with a long real ingest.
It follows new thresholds, groups and levels by itself. A new way to divide a merge's output, such as by day, must be added to `MergePreview.Merge`.
[daily-files.md](daily-files.md) added days and the cutting of hot buckets, and has the new file counts.

## Clocks

- Dashboards use `now()`, but the record clock stands still during the backfill. Filling the gap would make the rows depend on the times of all runs. Instead the lag is a constant in each text.
  A sampled query also selects `now()`, from which the oracle computes the range.
- A cycle in UTC would make "today" 20 hours in one run and 20 minutes in the next. Starting at the last 20:30 UTC would put the newest rows up to a day in the past, where a
  product that protects today's rows would not find them. So the shop's time zone is the one in which it is 20:30. Only the UTC day boundaries vary, so the table has 30 to 31 days.
- Sessions last three minutes, so a step in their rate reaches the record rate only after the warm-up. The peak therefore starts with sessions in progress, whose earlier events are omitted.
- The first version added the lag to the start of "today". The oracle agreed, since both used one formula; a unit test of the range lengths found it.

## Readings of the definition

- 10,000 records/s arrive at every size. At 300 million rows that is 86 times the mean rate, and a run adds 7 million rows to a day of 10 million. `--ingest-rate` changes it.
- `--scans` and the shares are means that include the bursts, so dashboards run at 0.75 and 2.25 times their mean. The estimate behind the floors added bursts to the nominal rate, which is 30% more scans.
- Users scale with the rows. With 50 million users, few of 5 million sessions would be a return.
- The backfill event adds a day that the table lacked, instead of a second copy. One source offset then tells the oracle which rows a snapshot has. The day is 15 days old, so that its absence barely changes the normal phase.

## Overload

| Load generator | Finished scans/s | Verified answers |
|---|---|---|
| Plain open loop: 100 scans/s, 200 lookups/s, 30 million rows | 0 of 5,973 in 60 s | 48, all lookups |
| Abort a backlog of 30 s, then 16 scans at a time; same load | 0.1, because the lookups alone filled the cores | 72 |
| The same at 60 scans/s, 20 lookups/s, 20 million rows, after the speed slices were merged | 14.5 | 223 |

A limit from the start would be admission control that the product lacks. The guard acts only when p99 is far beyond every floor, and skipped scans count as infinite.

## What the small runs showed

- With all four events, 222 of 222 and 224 of 224 answers were right.
- Resident cache bytes were 37% to 80% of the stored bytes under a limit of 10%.
- 22% to 25% of uncached bytes were remote with four nodes, and 49% to 52% with five before ring placement; random placement gives 25% and 40%. A file of all buckets has no owner.
- After a warm-up of only 20 s, three events had a lower p99 than the normal phase. Event ratios need the full warm-up.
- In one run before the speed slices, nine dashboards from just after the return of a zone were unfinished 20 s later, while others took under 5 s. The cause is unknown. The one run after that merge had none.

## The analysis class

Window functions, joins of subqueries and percentiles would have doubled the syntax tree of the varied class and its interpreter, which cannot hold a week.
The class is therefore seven templates over a profile's column roles. `bench peers` compares the answers with DuckDB's and with ClickHouse's, which uses arrays instead of windows.
`bench history` has an oracle that sorts one user's events at a time. Ties are broken by the values that are output, and percentiles are binary fractions, so all systems agree exactly.

| Profile, 4 million rows, 15 s of warm-up, before the speed slices | Over DuckDB | Over ClickHouse | Least, over the better peer |
|---|---|---|---|
| `reference` | 1.14x | 1.16x | sessions 0.41x |
| `no-sessions` | 1.06x | 0.91x | retention 0.34x |
| `visitors` | 1.09x | 1.00x | sessions 0.48x |

ClickHouse's arrays cut sessions 3 to 7 times cheaper than DuckDB's windows. The reference profile spans under three hours, so its retention has one day unless `--history` is longer.

## First figures at full size

The merged code (e6de64a2) is the baseline for later work. One run each, with 1 minute of warm-up; tests of other code used four of the 32 cores.

| Rows | Scans/s scheduled; finished | Measured | Core-seconds a scan | Lookup p99 | Resident cache bytes | Remote share |
|---|---|---|---|---|---|---|
| 306 million | 100; 24.5 | 3 minutes | 0.83 | 78 ms | 26% | 50% |
| 306 million | 10; 10.1 | 5 minutes | 0.99 | 39 ms | 24% | 50% |
| 1.02 billion | 40; 17.8 | 3 minutes | 0.96 | 209 ms | 19% | |

All 696 sampled answers were right. At 100 scans/s, almost no scan finished between seconds 20 and 50 of the load, while lookups stayed under 150 ms at p99.

The guess that 40% of the finished rate is sustainable was wrong. At 10 scans/s, with 10 cores busy on average, the dashboard p99 of the five minutes was 1.0, 0.9, 3.1 and 13 s and then infinite:
42 scans were unfinished 30 s after the end. The p50 rose from 16 ms to 2.2 s. The cause was not traced; it may be eviction by a long scan, or a stall in shared loads.

Two unfinished changes have their own journal entries in their commits: streamed scans (dec6ad28) and daily files (4949a49b).

### The full table

`bin/loglake bench history --warmup 1m --grace 30s` at `e6de64a2`, on 32 cores, of which other work shared four. **One run each**, shorter than the benchmark's 10 minutes. **Every run misses the floors.**

| | 306 million rows, three replicas | The same | 1.02 billion rows, one replica |
|---|---|---|---|
| Flags | `--duration 3m` | `--scans 10 --duration 5m` | `--scale 0.1 --nodes blob=1 --duration 3m` |
| Scans/s scheduled; finished | 100 (the floor); **24.5** | 10; 10.1 | 40 (the floor); **17.8** |
| Failed or unfinished scans | **13,542 of 17,948** | **42 of 3,073** | **4,062 of 7,278** |
| Dashboard p50; p99 (floor 2 s) | Overloaded | 32 ms; **infinite** | Overloaded |
| Ad hoc p99 (8 s); long p99 (60 s) | Overloaded | **13.1 s**; 11.3 s | Overloaded |
| Lookup p99 (300 ms) | 78 ms | 39 ms | 209 ms |
| Core-seconds a scan, lookups included | 0.83 | 0.99 | 0.96 |
| Resident cache bytes over stored bytes (limit 10%) | **26%** | **24%** | **19%** |
| MB/s from blob nodes; from disk caches | 1,175; 980 | 439; 866 | 975; 1,080 |
| Uncached bytes from another node (15%) | **50%** | **50%** | Not measured |
| Sampled answers equal to the oracle | 237 of 237 | 230 of 230 | 229 of 229 |
