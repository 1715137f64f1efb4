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
