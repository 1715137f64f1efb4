# Locality, unreachable files and the pace of recovery

## Problem

Paths were hashed, so a query node read from every blob node, over a network 15 times slower than its disk, and any three nodes of different zones shared a file.
With three of seven blob nodes down, 97% of statements failed. With one zone down, scan p50 rose from about 5 s to 7 to 22 s once repair began.

## Placement

| Option | Verdict |
|---|---|
| Hash fixed placement groups to nodes | Not built. A node's buckets would be scattered, and each run of buckets costs a page of every fresh file. |
| Disjoint triples of nodes | Not built. One slow or lost node puts 1.5 times the load on two others, and every scan waits for them. 26 nodes do not divide. |
| Equal ranges from the sorted node ids | Used only for small data. By calculation, one more node moves about a ninth of all files, whatever the cluster's size. |
| A stored ring in groups of about 30, with the nearest node of each zone (chained declustering) | Chosen. Load passes along the chain, and a node's owned and standby buckets are adjacent. |
| Cut files at the nodes' bounds | Not needed: a node stores three ranges and owns the middle one, so a file placed by its middle bucket reaches the nearest node of over 99% of buckets at 26, 217 and 891 nodes (`PlacementTest`). Files across a group's bound are the rest. |

Thirty nodes have 30 replica sets, where hashing gave 1,000 of the 4,060 triples. A failed set now loses more files at once.

Largest estimated load over the mean, with five hot buckets (`LayoutPlannerTest`, at 6ea8bf9). The earlier layout was not measured this way.

| Nodes | Zones | All up | One zone down, best to worst |
|---|---|---|---|
| 7 | 3 | 1.03 | 1.01 to 1.09 |
| 26 | 3 | 1.03 | 1.06 to 1.15 |
| 26 | 4 | 1.03 | 1.17 to 1.29 |
| 217 | 3 | 1.06 | 1.05 to 1.12 |
| 891, five shards each | 3 | 1.12 | 1.13 to 1.18 |

A node that joins moves 1.6, 5.0, 6.1 and 2.8 nodes' share of the replicas at 7, 26, 217 and 891 nodes; one that leaves, 1.7, 3.5, 3.0 and 5.4 (`BucketRingTest`). Hashing moves 1.

Nine `blob,query` processes on separate loopback addresses of one busy machine, `bench peak backfill --scale 0.0005 --backfill-level 0`, `compaction.target_file_size=6MiB`,
three scan clients. One run each; latencies on that machine were too noisy to compare.

| | 48cf409 | Ring |
|---|---|---|
| Read in the first 37 s from empty caches: remote; local | 102; 60 MB | 24; 148 MB |
| Copied by repair in 80 s without one zone | 935 MB | 0 |

With the default backfill of 30 million rows only half of the bytes were local. The first guess was that slow local reads were hedged to other nodes. Hedging them a second later
changed nothing (86% local either way in the run above) and was dropped. The cause was that each file of so small a table spans half of the buckets.

Still remote: level-0 files that were not pushed, level-1 files wider than a node's range, hot buckets, and files of earlier versions.
Lookups of uncached columns in level-0 files can therefore still reach every blob node.

## Unreachable files

Each of these was found by reading, and failed work that did not need the file. `UnreachableFilesTest`, `BlobMinorityTest`, `CompactionTest` and `BlobServiceTest` cover them, except the last.

| Cause | Change |
|---|---|
| A failed read switched a whole shard from the cached inputs of a compaction to its output, and so did 3 minutes | Only once the output opens |
| A segment packs several files | The task retries with the failed file in a segment of its own |
| Every load sampled the table's best file for the cluster column | A failed sample is skipped |
| A merge found one unreadable input per attempt, and forgot it after a minute | A job probes all inputs first |
| Manifests had three replicas | A majority, at most 15 |
| Reads that searched for a lost object held the client's budget of bytes in flight | Released after 200 ms |

`BlobMinorityTest` later failed once in CI, on a quiet machine and without a stack trace. It did not fail again in repeated runs, so **the cause is inferred**.
The first guess, a streamed scan, was wrong: the table is too small for that path. Reading found three ways to drop the only usable copy of cached rows, and `UnreachableFilesTest` shows each.

| Cause | Change |
|---|---|
| A switch warmed the columns that were in use at the start of its round. The test's third query puts a column into use, just after a compaction and just before the kill. | The columns are read again before sets are published |
| After a failed read, the output of a compaction counted as reachable if its footer was cached | The footer is read again |
| That check omitted files that had shared a segment with an input, and must be loaded again. It also stopped substitution for all compactions of the next 20 s. | All files of the new sets are checked, and only those sets are published |

## Pace

The signal is a catalog property, because writers and separate blob nodes run no scans. It uses Little's law rather than the latency of finished tasks, which says nothing in a cold start.
Locality concentrates a level-2 merge on the few nodes that scan its buckets. Slowing it therefore limits the tasks of each job and runs more jobs, instead of delaying jobs, which could fall behind for good.
Neither the slowdown nor the staggering of merges has a latency figure of its own.
