# Fair shares for each user

**Problem.** The [earlier policy](scheduling.md) classified sessions, so connections multiplied a share. One user's 50 heavy statements delayed another's 20 ms report by 18 to 109 s (L2).
Short statements must also pass long ones of the same user. But the main number is the p99 of 300 closed-loop clients of one user, for which arrival order is best.

**Bounds.** A second user with an equal share doubles the first one's latency, so the floor of 1.5x needs a lower weight: a fifth gives 1.2x.
In a closed loop no order changes the mean latency. If a part f of the scans passes the queue, the others take mean / (1 - f).

## Simulation

`SchedulingSimulation` runs the real scheduler on one simulated core at 150 scans/s. Cells are p50 / p99 in seconds. **The constants were tuned on it, with one seed**, and the varied p99 moves by about 10 s between similar settings.

| Order within a user | 300 clients | Their p99 beside 30 varied clients (rows cost 3 to 100x) | Those varied clients | A 3 ms report beside 50 heavy clients of its user |
|---|---|---|---|---|
| Arrival order in both levels | 2.00 / 2.45 | 3.58 | 18.7 / 35 | 43 / 63 |
| Least CPU time first, 2 ms slices | 0.00 / 3.48 | 9.36 | 0.14 / 573 | 0.00 / 0.03 |
| The same for 15% of the time | 3.27 / 4.09 | 5.91 | 18.7 / 50 | 0.01 / 0.31 |
| 15%; regular tasks under 50 ms count as equal | 2.00 / 2.44 | 3.56 | 19.9 / 51 | 0.23 / 13 |
| The same with 35% | 1.99 / 2.43 | 3.55 | 0.54 / 84 | 0.04 / 0.77 |
| **Chosen: and passing a task that is 40 s older costs 8 times as much** | 1.99 / 2.44 | 3.55 | 5.8 / 54 | 0.14 / 1.39 |

The earlier policy gave the varied clients 0.13 / 54, so their simulated median is now worse.

| Order among users | 300 clients, each its own user |
|---|---|
| Least served first, 2 ms slices | 0.56 / 13.3 |
| **Chosen: a user that was idle keeps its position for 100 ms per core** | 2.00 / 2.45 |

A heavy user with 10, 100 or 500 connections raises the p99 from 2.43 to 2.93 or 2.94 s (1.21x). Another user's report beside 50 heavy clients has a p99 of 17 ms.

**Wrong guess: order by estimated size.** The estimate is rows times the mean cost of a row, which heavy statements dominate. Cheap reports over many rows then waited 111 s. It now counts for one size class at most.

## Real processes

Single runs on a machine that others kept at a load of 50 to 150 on 32 cores, so no change has a measured gain of its own.

- L2, 11 nodes on 8 CPUs, before the last tuning and the changes below: reports p50 0.17 s, p99 0.62 s (idle 0.07 s). 69 of 189 heavy statements were refused with `53000`; tasks do not queue for memory.
- `bench peak --scale 0.002 --cores 4` with one query node and `--heavy-clients 100`: with the first version, **no scan finished from 15 to 35 s after the heavy user's start**, in four of four runs.
  A thread dump showed a deadlock. A rare column was loaded on the scan's own thread; evaluating a derived column let the scheduler preempt it while it held load memory, and all cores went to scans that blocked on that memory.
  The earlier scheduler had the same code path. Rare loads now run on the load threads, under a slice permit.
  **Wrong guess: shared passes**, which were off. The rule that came of it stays, because a pass waits for every member: new sessions join none on a busy node.
- With both changes, the p99 of 10 s windows was 1.4 s before the heavy user, 3.2, 5.3, 4.4 and 3.2 s in its first 35 s, then 1.8, 1.4 and 1.2 s.
  **The first half minute misses the floor**, and lookups rose from 50 to 390 ms in it. The likely causes are compilation and collections, which no share covers; not profiled.
- The earlier policy with 30 varied clients at that size: the others' p99 2.2x and 3.4x; varied p50 1.7 s, 20 unfinished.
- The new one, with a permit for every rare load: varied p50 8.8 s. The small loads of fresh rows waited behind large ones. Without a permit for those: 0.62 s, with 20 unfinished after a grace of 10 s (60 s for the earlier policy).
  The others' p99 by 10 s windows went from 0.4 to 0.9 s before, to 3.2, 2.0 and 1.7 s, and then to 0.6 to 1.0 s. The report's 1.1x is too low, because its short normal phase includes the scans that the start of the varied clients delayed.

Stages on a coordinator and pinned cache blocks count toward no share.

## Indexes on standbys

A standby had its columns but no indexes, so the first scans after a failover built them all. Maintenance now repeats the scans that built the indexes of the node's queried shards (`IndexSources`),
before it reports a new shard as warm. `SegmentReplacementTest` shows that scans then build next to nothing. The gain in a zone loss is unmeasured.
A restarted node has no scans to repeat, so indexes still do not survive a restart.
