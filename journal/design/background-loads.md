# Loads beside scans: standbys, stripes and replaced segments

**Problem.** [On 510 cores](peak-after-the-redesign.md#full-size), the nodes with the longest queues were those that loaded, and a zone's outage left 24% of the rate, where thirty nodes had kept 53%.
Thirty nodes have no [stripes](../../docs/internals/architecture.md#hot-keys) and no relays. The defects below were found by reading, and in the profiles of later runs on 108 and 216 nodes.

## Defects and changes

| Defect | Change |
|---|---|
| Background loads had the priority of scans, or a higher one if they were small. One to five of their threads took 33 to 70% of a busy node. | Loads and index builds that no scan waits for run at nice 19. Merges of fresh rows run on the maintenance thread, not at the priority of lookups. |
| A stripe opened every file of its bucket, about 430 for the largest key, with about 12 sequential remote requests each. In a full cache it read none ahead. | It opens the files that overlap its times, about 85 of a backfill's, with 5 requests each, and reads ahead. The counts of files are computed from the backfill's plan. |
| A stripe's rows were estimated as 1/128 of a file's. The current stripe gets nearly all of them, so 900,000 rows counted as 7,000: they were sorted again at every commit, and indexed on scan threads. | The estimate uses the file's times, and the first load corrects it. Large fresh segments of a hot key do not merge. |
| A standby got its required indexes only while no scan read it and the cache was under 85% full, which real nodes never are. It could even be ready without its older columns. Its first scans then built covering indexes, with 35 to 45% of a core for 10 to 20 s. | It copies the index types of the node's busiest shard before it is ready, and checks them again later. Budgeted indexes count as free memory. |
| A replaced segment stayed for 20 s, with a request count that outranked the columns of standbys | It stays for the measured lag of the queries' snapshots plus 2.5 s. A fixed short time would add reloads exactly when a node is behind. |
| Relays copied every remote load. A MB/s in and out costs these machines about 1.3% of a core in the kernel, and most late nodes of an outage moved 20 to 30. | The first call of a read of 128 KiB or more goes directly. Not measured: it needs over 96 nodes. |
| Level-1 rows merged in memory with the stored segment before them, once they had half its size. Their compaction then undid that, so its rows were indexed three times. | They no longer merge with a stored segment of 250,000 rows or more. Found by reading, after merges and their indexes had taken 24% of a core for minutes after a cold start; not measured. |
| Standbys merged their fresh segments every second for a quarter of the scans, and the disk tier was planned every 5 s although nothing was evicted | A merge waits for 50 scans or 4 s, and that plan for an eviction or a minute. By the profile, about 3% of a core; not measured. |

## Each change by itself

`bench query-node --scan-clients 100 --standby-shards 4` at d51fcac4d, with a [patch](background-loads/scenarios.patch) that adds two scenarios and turns off one change at a time.
Fourteen nodes ran side by side, each on two cores of a quiet machine: two of each variant in three rounds, so six runs. The nodes were still compiling, and their rates differ twofold between rounds.
So a cell has the range of the worst 5 s as a share of the rate just before. Files are local, and answers were not checked in these runs.

| Scenario | Change | Without | With |
|---|---|---|---|
| The node has the current stripe of the largest key in a sale: 7.5 million rows in 30 s | Real row counts | 40 to 70% | 66 to 90% |
| The level-0 merge of those rows commits | The same | 32 to 81% | 58 to 111% |
| Replaced segments in that run, at most | The same | 430 to 501 MiB | 176 to 200 MiB |
| A saturated node with five shards loads five more | Deferred threads | 47 to 71%, over 10 to 15 s | 68 to 85%, over 25 to 40 s |
| It then gets their scans, which doubles its rows | Indexes in advance, against none | 37 to 51% | 60 to 78% |
| Replaced segments of ten shards under ordinary ingest, at most | The snapshot lag | 72 to 92 MiB | 17 to 57 MiB |

Deferring only spreads the work: the node finished no more scans over the whole load, and the standby is ready later.
On a local cluster with three query nodes, level-2 merges and a sale, all 60 sampled answers equaled the oracle.

## On 216 nodes

One run had early forms of the first five changes, beside a new routing and on slower hosts. So it attributes nothing. Scan p99 fell from 6.6 to 5.0 s, and the outage kept 32% of the rate. **The cold start was unchanged**, at about 80 s until the backlogs were normal.

| A node's mean | First 60 s of the cold start | Normal | Outage | Return |
|---|---|---|---|---|
| Loaded (MB/s) | 17 | 1.6 | 6.2 | 5.9 |
| Received; sent (MB/s) | 10.7; 9.6 | 4.4; 2.1 | 9.7; 6.4 | 8.8; 6.6 |
| Kernel (percent of a core) | 36 | 23 | 27 | 32 |

In the outage each survivor added 4.8 shards in 110 s, and evicted as much. It was the scattered candidate of 3.4 of them, which are remote.

## What was checked and left alone

- **Blob repair does nothing in a 4-minute outage of a zone:** with over a fifth of the nodes down, objects with two replicas wait 15 minutes. After the return, a node copies what it has missed at up to 24 MiB/s, and one survivor sent 43 MB/s for 10 s.
  Slowing that by the background factor would also multiply the time for which an empty disk lacks its replicas.
- **No scan waits for a merge's output.** It reads the cached input until the output and its indexes are built. Only after 180 s must it load the output, so the last 45 s are not deferred.
- **Young collections.** `-XX:MaxTenuringThreshold=1` shortened them from about 36 to 26 ms on `bench query-node` (one run each). It promotes about 3 MB/s, and concurrent marking already appears in the profiles of late nodes. Not kept.

## What stands in the way

- **A stripe takes 24 bytes a row where an ordinary shard takes 16,** with their indexes after 80 s of `bench query-node`. Its runs mix sessions, so attributes and covering entries are stored by row. Sorted by session it took 42, because a session has about five rows in a segment. A node keeps three stripes.
- **Stripes are never local.** Placing a hot bucket's files by time needs a name with that time, and a position that does not depend on the stripe count.
- **A returning node has no scanned shard to copy index types from,** so its first scans build them, in code that is not compiled yet: 1,000 to 2,400 ns a row. Replaying a peer's recent tasks before it offers a shard would do both. Not built.
- The sale and the last-level merges were not run on separate machines.
