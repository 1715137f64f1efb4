# The ring is a hint (conflict 14 of the merge of 451359f)

## Problem

451359f places files by a ring that a query node stores in the catalog, and gives manifests up to 15 replicas. Backfill, repair, listings and
[disk admission](blob-disk-admission.md) were written meanwhile, for three targets that depend only on the membership. The ring changes during writes,
reaches nodes at different times, is absent while a catalog awaits its restore, and is rewound by that restore.

## Decision

No result may depend on an object being on its targets. Each use of `Placement` was checked against that.

| Use | With a changed, stale or absent ring | Change |
|---|---|---|
| Write | Counts acknowledgments of distinct nodes. | `createSnapshot` and `withNode` built a membership from a lambda, which would have compiled and silently dropped the ring. They carry it now. |
| Read, admission, decommission, `verify` | Ask all nodes after the targets. | None. |
| Surplus removal | A replica is `EVICTING` while the targets verify theirs, so nodes with different views cannot rely on each other. They copy back and forth until the views agree. | All targets must confirm, on admitted disks. |
| Deletion | Can miss every holder. Repair or the collection of orphans removes those replicas. | None. |
| Restore: `findDeletedObjects` | **Asked the six nodes of a ring that the emptied catalog lacks.** It would accept a leftover replica, which repair deletes once the ring is back. | Every live node lists the deletions that it remembers. |
| Markers, `QuorumSynchronizer` | Catalog objects have no bucket range, and use majorities. | None. |

Two more finds:

- A write whose targets are all unadmitted adds a replica on an admitted disk. Repair then removed exactly that replica as surplus, so the object was
  lost when the missing mounts returned. This was older than the merge (`keepsASurplusReplicaUntilTheTargetDisksAreAdmitted`).
- The branch served every local call but `WRITE` as a read, which would have included `WRITE_REPLACEMENT`. It also had no timeout for a hung local disk.

## Options

| Option | Result |
|---|---|
| One meaning of "urgent". In the branch such a copy goes first; in main it may use the 15% reserve. | Built. With three of six nodes down, queued copies filled one survivor to 0 bytes, and writes failed. They are now `SECOND_REPLICA` and `CRITICAL`. |
| The branch's reserve, which no copy may use | An object would keep one replica beside free space. Main's rule and its test `keepsReserveUnlessAnObjectHasOneReplica` stay, in place of `leavesSpaceForNewObjectsWhenRepairing`. |
| A restore looks up all paths on all nodes | Not built: nodes times files bytes through one process. A node remembers at most 100,000 deletions. |
| Blob nodes keep the last ring while the property is absent | Not built: restarted nodes and clients would disagree with them for as long. Instead, a change of the ring cancels queued moves. |
| `verify` expects a majority for manifests, as in the branch | It would report damage after an upgrade or an added node, although nothing was lost. |
| Backfill slows down with scans | Not built: `/ready` waits for it, and with it the other roles of the process. |

The longer repair delay of an outage does not apply to an object below `blob.min_replicas`, or to a node that is being drained.

## Upgrade

No existing replica moves: a name without a bucket range keeps its rendezvous ranking. From six blob nodes on, manifests gain replicas, and their three
old holders stay targets. Rows reach the ring when compaction or `DELETE` rewrites them. `RingPlacementTest` has holders that e72d234 computed.

On separate processes, twice: e72d234 wrote 600,000 rows on six blob nodes. After the upgrade all old objects kept their holders, and each manifest had
a fourth. Six million more rows made the ring stored. Adding three nodes changed the holders of 91 of 99 and 87 of 95 ring files. All of about 350 queries
per run were right, and `verify` passed at each stage, also after a restore into an emptied catalog.

**Not run:** blob nodes of both versions together, relayed blob calls on real processes (over 48 nodes), and a new measurement of the speed.

## Independent fault test

Six to eight `blob,query` processes ran in three zones, with Kafka ingest, imports, row changes, DDL and grants. DuckDB computed the expected funnels, reports and lookups.
`query.max_fan_out=4` turns on combiners and relays at that size; their use was not measured.

| Run | Result |
|---|---|
| Two histories: kills, pauses, cuts, old and empty disks, two changes of the stored ring, a restore with warm caches, a kill of all nodes | No violation in about 2,200 answers. Worst freshness 32 s. Afterwards each file had three equal replicas in three zones, and each manifest four. |
| One with the default fan-out, one-way cuts, two old disks and 66 s without any node | No violation other than that outage of Kafka. |
| Twice: an older backup under warm caches, two disks lost while nodes join, old copies of all disks, corrupt local replicas, 6,574 reads while catalog members pause or are cut off | No loss, no wrong or stale answer. |
| Two histories in one scheduling group with other programs, at a load of 170 to 260 | Both overran their time limit. Threads at nice 10 starved: one ran 0.13 s and waited 30 s. Scans took up to 3 minutes, and so did an emptied node's `/ready`. With a session per node, as `cluster start` has, this did not recur. |

The one starved history that was checked had 15,035 records at several Kafka offsets. All were delivered just after the producer's 60 s message timeout had expired, so librdkafka
probably sent them again under a new epoch. With a timeout of 15 minutes, an outage of 102 s left none. The producer's requests were not traced.

One find: in three starts during row changes, a blob node advised `blob.accept_data_loss` for one round. The backup that it checked had been superseded
and deleted meanwhile. A file is now reported once two consecutive checks miss it; admission still needs a check that misses none.

Not fixed: `SegmentCache.close` can race `startMaintenance`, which logs a `RejectedExecutionException` at shutdown.
Not tried: 15 manifest replicas, several ring groups, catalog relays (over 64 nodes), a hung disk under local reads, and the loss of unsynced writes.

## An intermittent test of repair priority

`copiesAnObjectWithOneReplicaBeforeOthers` passed ten runs, then failed once in the full suite and in 12 of 85 runs with 28 at a time. It deleted replica files of running nodes.
That starts a backfill, during which a node ignores optional repair requests on purpose, so the traced failures queued no priority copy. Its slowdown also had no effect without a query node.
A first replacement wrote only the replicas that should exist, at a tiny repair rate, and still failed 11 of 138 runs: earlier copies had used up the priority queue's rate,
probably because a repair pass ran between the two writes of an object. The test is now two: repair requests a second replica with priority, and such a request passes a full queue.
