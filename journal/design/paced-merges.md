# Paced merges

## Problem

On 64 cores, the minutes around the level-2 merges had a scan p99 of 12 and 16 s instead of 3.5 (separate-machines.md).

The total work is small: at about 400 ns a row for columns and indexes, 2 million records/s need one core in 450. But one job has 128 million rows of one node of the bucket tree,
which about 14 cores scan at any cluster size. They need 4 s for it, 8 s with standbys, and every scan waits for them. The indexes were built by the first scans after the switch. These figures are estimates.

## Changes

| Change | Code |
|---|---|
| Indexes in use are built before a merged segment is published | `IndexSources`, `RepeatableScan` |
| Such builds take 250,000 rows a core-second, until the cached input is 135 s old | `ReplacementBudget` |
| Outputs of uncached inputs are not loaded | `ShardMaintenance` |
| A job runs one task for each 16 query cores of its buckets | `MergePacing` |
| The nodes of the bucket tree merge at evenly spaced phases | `CompactionPolicy.isMergeDue` |

A dozen kinds of index are built inside scans, from their predicates. A rebuild function for each kind would duplicate that logic, so the cache remembers a plan that built each index,
and repeats it on the new segment with another time bound. A small index that only some bounds need is still left to queries.

## Measurements

`bench peak --scale 0.002 --backfill-level 1 --set compaction.level1_delay=130s --set cache.disk_size=0 --nodes query=2,blob=1,writer=1,catalog=1,kafka=1 --cores 6 --memory 13GiB --scan-clients 100 --connections 150 --lookups 5 --warmup 50s --duration 170s`
merges 40 million rows at once, about as many for each core as a real job. Single runs on 8 shared CPUs; each had 12 of 12 answers right.

| Version | Load average of 32 CPUs | Funnel p99 of minutes 2; 3; 4 | Worst 10 s |
|---|---|---|---|
| e6de64a2 | 35 | 0.39; 1.36; 0.57 s | 1.68 s |
| e6de64a2 | 60 to 140 | 0.73; 4.42; 1.18 s | 6.09 s |
| Paced | 120 to 150, rising during the run | 0.48; 0.81; 0.79 s | 1.08 s |

**These runs do not show the floor of 1.5x, nor each change's own gain**: the machine's load differed, and the paced version also has other changes.
CPU profiles are less sensitive to that. In the worst 20 s of the second run of e6de64a2, loads took 21% of the query nodes' CPU and index builds in queries 16%, against 1% and 3% after the spike.
The nodes also got a third less CPU time then, so part of that spike is the machine's.
In five windows of 20 s during the paced merge, loads took 5 to 7% of the query nodes' CPU, repeated scans 7 to 10%, and index builds in queries at most 1%.
The blob nodes were separate processes, so the cost of a merge's reads and writes on `blob,query` nodes is unmeasured.

## What failed

- A node whose phase came within 8 files of a merge by count never reached its phase, so a quarter of the nodes kept merging together. Two files now suffice.
