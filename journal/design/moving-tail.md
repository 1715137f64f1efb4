# The moving tail

**Problem.** [On 216 nodes](peak-after-the-redesign.md#full-size) a few nodes at a time held the queue of all clients, and the others were a sixth idle. Thirty nodes have no such tail, and neither has one machine.

**Result: idle time halved and p99 fell from 6.6 to 5.1 s, but the rate stayed at 108 scans/s, on other hosts. An outage still stalls all scans for 20 s.** CPU time per scan now limits the rate, and memory per row the outage.

## Method

Three clusters, for 121, 238 and 175 core-hours. Each question was written down before its start. The smallest cluster with combiners, rounds and several groups has about 100 query nodes, so two had half of the full size:
108 `blob,query` nodes, `--scale 0.5 --key-count 25000000`. A [patch](moving-tail/diagnostics.patch) logs each node's backlog and shards every second, and switches rules in a running cluster. async-profiler ran on every node.
All figures are single runs and include that overhead. Only the answers of the second cluster were checked.

## What a late node does

**Question.** What does a node do in the seconds in which it falls behind, and why do its shards not leave it? Half of the size at 7206b6cf; 4% of the starting rows were missing.

| Finding | Measurement |
|---|---|
| Nodes lose their cores in bursts | A busy node's scans had 66% of its cores in the median second, 37% in one of twenty, and 23% in one of a hundred |
| Some machines are slow | Two of 108 took seven times as long for a row as the median |
| Late nodes could not shed enough | Up to 7 of their 11 shards had no second copy, because optional indexes had the memory |
| Builds were one cause among others | About a third of the late nodes spent over 20% of a core on them |

**Wrong guess: loads and builds make the tail.** They add to it, but the hosts alone slow some node of 216 in every second. No node can be kept fast, so every shard needs somewhere else to go.

| In this order, on one running cluster | Seconds | Scans/s | Idle (% of a core) | Standbys of 11 |
|---|---|---|---|---|
| 7206b6cf | 60 | 122 | 11 to 29 | 5.8 |
| No budgeted index, standbys in their place, queued tasks divided | 80 | 117 | 4 to 14 | 10.7 |
| The same without dividing | 50 | 140 | 3 to 11 | 10.9 |
| Dividing, and no rounds | 50 | 120 | 3 to 5 | 10.9 |
| Rounds, and diversion three times as gradual | 50 | 125 | 3 to 15 | 10.9 |

Ten-second rates range from 100 to 155, and the second row includes the loads of the standbys. So the rates rank nothing, but the idle time does: two copies are worth at least what the indexes were.

## What changed

| Change | Its gain by itself |
|---|---|
| Budgeted indexes no longer count toward a shard's size, and standbys fill 84% of the cache | The idle time above |
| The third neighbor loads a shard whose other holders are slow or down | Not measured. Before, one slow machine got 15 shards in an outage, and held the cluster for 30 s. |
| The fourth candidate stays in an outage, which cuts the ring into pairs of neighbors | Not measured. It served 5% of the outage's shard scans, and its loads are remote. |
| A queued task is divided if only some of its shards are ready elsewhere | **None was visible** in two windows without it. It is kept for outages and cold starts, where few tasks can move whole. |
| [Paced index builds](index-policy.md) and [loads at the lowest priority](background-loads.md) | See there |

## Full size

**Question.** Do 216 nodes still idle behind a few, and is a zone's outage or return still a collapse? 6ac4d2ca9, in the layout of the [earlier run](peak-after-the-redesign.md#full-size). No query failed, and all 60 sampled answers equal the oracle.

| Phase | Scans/s | Scan p50 / p99 (s) | Lookup p99 (ms) | At b52f34b6: scans/s; p99 |
|---|---|---|---|---|
| From empty caches: minutes 1, 2, 3, 4 | 0.4, 29, 83, 100 | 73 / 83; 7.6 / 21; 3.4 / 6.0; 3.0 / 5.3 | 1,670, 228, 159, 141 | 0.1, 26, 75, 103 |
| **Normal, 3 minutes** | **108** | **2.7 / 5.1** | 133 | 108; 6.6 |
| One zone without power for 138 s, and 140 s of its return | 56; 34 in the worst minute | 4.7 / 23 | 410 | 26 in the worst minute; 25 |

| Every query of the normal phase, in ms | Funnel, typical | Funnel, slowest 1% | Report, typical | Report, slowest 1% | Lookup, typical | Lookup, slowest 1% |
|---|---|---|---|---|---|---|
| **Time taken** | 2,685 | 5,229 | 2,681 | 5,207 | 19 | 120 |
| **Limit**, counted as in the [first run](../studies/full-size/README.md) | 490 | 490 | 490 | 490 | 8 | 8 |
| Half of the nodes are done | 602 | 1,379 | 584 | 1,308 | | |
| 90% are done | 1,421 | 2,326 | 1,363 | 2,212 | | |
| The last is done | 2,650 | 5,195 | 2,623 | 5,151 | 15 | 101 |
| **The long tail** | **1,229** | **2,868** | **1,260** | **2,939** | | |
| CPU time of all tasks | 3,570 | 5,341 | 1,052 | 1,150 | 2.2 | 6.7 |
| Tasks; repeated ones | 330; 18 | 351; 23 | 323; 19 | 323; 20 | 1; 0 | 1; 0.7 |
| Up to the 90%, in percent: computing | 2.0 | 1.3 | 0.6 | 0.3 | 15 | 7 |
| Running, but off the CPU | 1.1 | 0.7 | 0.3 | 0.2 | 8 | 18 |
| Waiting for a disk or another node | 0 | 0 | 0 | 0 | 9 | 23 |
| Waiting for a core | 61 | 69 | 66 | 73 | 3 | 1 |
| Waiting for its task, and starting it | 32 | 26 | 28 | 24 | 48 | 40 |
| Sending the reply | 4 | 3 | 5 | 3 | 17 | 12 |
| The last node had a longer queue; got its task late, as a moved one is (queries) | 494; 284 | 27; 51 | 749; 420 | 54; 63 | 5; 719 | 0; 47 |

| A query node's two cores, in percent of one | Normal | At b52f34b6 | First 30 s of the outage | Later in it |
|---|---|---|---|---|
| Scan threads | 112 | 98 | 52 | 81 |
| **Idle** | **18** | **32** | **48** | **45** |
| Loads, merges, index builds and cache maintenance | 17 | 19 | 25 | 21 |
| Compiler | 4 | 4 | 6 | 3 |
| The rest of the process | 21 | 20 | 31 | 21 |
| Kernel and tunnel; steal | 20; 8 | 20; 9 | 29; 10 | 23; 7 |

Scan threads got 14% more time, and a scan took 14% more of it: 10.3 ms a node. On the first cluster of this entry it was 9.0, and on the third 11.5, with similar profiles.
**Different hosts are the likely cause, but no run compared two builds on the same ones,** so a slower kernel is not ruled out. A quarter of the shard scans also run on a node that lacks the owner's optional indexes.

## A larger cache and longer rounds

**Question.** Does more memory end the stall at the start of an outage? What do longer rounds gain? Half of the size, with a heap of 1.8 GiB and a cache of 4.0 GB instead of 3.7.

The first ten minutes met a [bug of restarts](../bugs/bug-TL1-restarted-blob-nodes-copy-each-other.md). After a second restart, under load, the clients had reconnected to the first three nodes, and the table had grown by 14%.

- **The first question is not answered.** That growth used up the memory, 10 of 11 standbys were ready, and the stall was the same 20 s. It then ended on the node that had inherited those clients.
- Rounds of 240 ms instead of 80 gained nothing: 340 and 370 packets a second against 349 to 370. Most packets are not those of rounds.
- One of the four groups was 8% slower than the others, partly by those clients, and had six times their backlog. [Groups share no load](late-binding.md#what-stands-in-the-way).

## What stands in the way

| Floor | Obstacle |
|---|---|
| 200 scans/s, and so p50 and p99 | Without idle time and compilation, scan threads get 134% of a core. That allows 6.7 ms a scan and node, and it takes 9 to 11.5. Funnels are two thirds of it, in a flat profile. |
| The long tail, 35% | A burst leaves a node through two ring neighbors, and 2 to 3 of its 11 shards have no second copy. |
| The outage, 8 s and 50% | A shard takes 17 bytes a row with its indexes, so a node holds 22 and needs 26. About a fifth of the lost shards are loaded while all clients wait. Afterwards most shards have one copy, and each burst stalls the cluster. Two copies in an outage need 11 bytes a row. |
| First scans in 30 s | The median node is done after 40 s. The slowest machines compile and load for 80 s, and their shards move only once other nodes have loaded them. |

Not tried: a fourth candidate in another group, half as many shards, and spreading clients again after a restart.
