# The catalog declares the replica count and the valid blob disks

## Problem

The blob service inferred two facts from the nodes that happened to answer.

| Id | Inference | Result |
|---|---|---|
| N48 | One registered blob node means that one replica is enough. | A new cluster, or three nodes with one `node.id`, saved files once, and `verify` printed OK. |
| K3 | A disk is complete if it has what its peers list. | Three nodes without their mounts agreed that nothing was missing. Rows saved then were lost when the mounts returned. |
| N174 | The same, for a rolled-back disk, or a replica handed off beyond the sixth node. | `/ready` was 200 while a stopped node held the last replica. |
| K4 | A disk is intact while `.disk-state` exists. | `rm -r objects/*` keeps dotfiles. Done on each node in turn, it lost every row behind a 200. |

## Decision

- **Replica count.** Each blob node registers its `blob.min_replicas` (default 2), and the highest value applies. A disk that is older than the
  setting and knows no other member registers none, which counts as 1 only while it is the only blob node.
- **Admission.** After each start a disk is unverified, says so in its write responses, and a write needs one replica on a verified disk. The node
  compares the disk with the catalog's paths (`MissingReplicas`): its share if the catalog records this disk id, otherwise all of them. It copies
  those below the minimum count, and is admitted if none is unavailable.
- **Override.** `blob.accept_data_loss` writes the unavailable paths to `.lost-objects`. Its token is in the catalog.
- **Deleted files.** `ReplicaStore` knows its paths, and looks for 256 each second and at each `/ready`, and for all in each repair pass. A missing one
  starts a new `CatchUp` with a pending disk.

Deleted: `ExpectedNodes` and its system property, `CatchUp.listLastReplicas`, the handoff lists, and the member count in the write quorum.

## Options

Unless it says otherwise, an option was rejected on paper and not built.

| Option | Why not |
|---|---|
| The count as a catalog property | A restore writes its claim while the catalog is suspended or empty, when no property can be set or known. Registrations work then, and need no migration step. |
| The state machine admits disks in `UpdateNodes` | Stored log entries would replay with another outcome. |
| The client decides from its membership view which disk is admitted | A process with an empty disk answers at the old address before the view changes. The response has to say it. |
| Admit every node's first disk, and trust a recorded one at once | Missing mounts at the first start after the upgrade, and old copies of all disks, repeat K3. So every start checks. |
| An override that remembers nothing | The tables keep referring to lost files, so every later restart would need it again. |
| A disk that loses files while it runs stops counting for writes | Built first. Reading F5's reproduction showed that deleting the replicas of one file would stop all ingest. It is still the right disk, so it only stops being ready. |
| Delete `Member.firstDiskId`, as the design said | An emptied catalog cannot tell an added node from a replaced disk. Taken for added, the disk forms a majority with one stale peer, which is C2. Taken for replaced, two nodes added beside a dead one stop backups, which is N38. `replacedDiskBesideAnEmptiedCatalogDoesNotCountForAListing` covers the first. |
| Delete the peers' listings | They cover uncommitted uploads, and everything while the catalog awaits a restore. They no longer decide admission. |
| Every restart checks the retained snapshots too | Only the leader can list them, so a cold start would send it one bulk call per node. Pending disks do. |

## Cost

- A new `loglake server` cluster with one blob node saves nothing until it has the setting. The error names it. d63534a was reverted for this.
- After a cold start, writes wait until one of their nodes has read all manifests and looked for its share. That was not measured on a large store.
- A node that lacks an unavailable file of its share is not ready, nor are the other roles of its process. If that holds for all live nodes, ingest
  waits. After a real loss, one start needs the override, and so does each later new disk until the tables are dropped.
- A blob node keeps its paths in the heap, an estimated 170 bytes each, and uses the manifest cache at its start. The write path has no further call.
- Gained: a replaced disk no longer waits for a down node if every file has two live replicas.

## Still possible

The loss of both disks of a file with two replicas. A rolled-back disk is ready without a replica that it held by handoff, or of a file that only
an earlier snapshot uses, while the other holder is down. A catalog without tables or backups admits any disk.

## S3 (K5)

The SDK takes status 200 for success, whatever the body. `ResponseValidator` makes it retry a write without an ETag, and a page of a listing with
neither a continuation token nor `IsTruncated=false`. Throttled requests are repeated for 15 s. More attempts in the SDK's own strategy would also
have multiplied its 30 s socket timeouts.

## Tests

`DiskAdmissionTest`, `BlobOperationsTest.savesNothingOnEmptyDisksUntilTheirLossIsAccepted`,
`ClusterStartTest.savesNothingUntilTheSecondBlobNodeOfTheLayoutHasStarted` and `S3ObjectStoreTest`.

## Independent test

A model tester ran separate processes under Kafka ingest, compaction and garbage collection, and compared row counts with what it had sent.

| Find | Cause | Fix |
|---|---|---|
| **Loss.** Eight nodes started on disk copies that lacked one import. Five were admitted, an `INSERT` succeeded, and its file was gone when the current disks returned. | A rolled-back share is complete if none of the few newer files belongs to it. | Every disk also checks the newest backup and up to eight files of the last commit. |
| After a lost file, `DROP TABLE` and a restart, nothing was saved in any table. A disk replacement after the override and the drop waited too. | Pending disks waited for files of retained snapshots, which last an hour. | They wait for those only while a node is down or silent. |
| A full, intact node that restarted beside a down node was never ready. | It had to copy the under-replicated files that it had refused. | Only a pending disk must. |
| `/v1/status` had no problem while every blob node reported lost files. | It only counted down nodes, against a constant 2. | `StoreProblems` uses `blob.min_replicas`, and asks the live nodes. |

Passed: cold starts of six nodes in both orders; adding two nodes; decommissioning a live and a dead one; a rollback of all disks under ingest; a restore
beside a replaced disk; a restart and DDL on a full store. A node with 200,000 empty files that the catalog does not name was ready in 3 s.
After six nodes were killed in turn under ingest, the first four to return were not ready before the fifth. That follows from the rule; the manual says it.

**The rest of N174** has an expected failure, `rolledBackDiskWaitsForTheOtherHolderOfAHandoffReplica`. A loss needs both disks of a two-replica file.
Two fixes were considered and not built. Checking all paths at each start costs nodes times files lookups, and no intact node would be ready while any
file is unavailable. A handoff counter on the disk and in the catalog is exact only with a catalog commit in each handoff write.

**Not tried.** A starting node knows only the last commit: if that added no file and no backup followed the disk copies, the first find remains
possible. Manifests of a large store at a cold start. A cold start with three dead nodes, where an unavailable manifest or newest object keeps every disk
from admission. A further outage after all nodes lost a file, when none counts as having the markers. S3 was only read, and run with the existing scripts.

## Every start checks every path (the rest of K3 and N174)

Three tests failed with "the share and the newest files": `rolledBackDisksAreNotAdmittedBeforeTheTargetsOfANewerObjectStart` (K3, when the last
commit added no file), `rolledBackDiskWaitsForTheOtherHolderOfAHandoffReplica` and `rolledBackDiskCopiesAHandoffReplicaFromItsLastHolder` (N174).
Every disk now checks all paths of the latest snapshot, and `listNewestPaths` is deleted.

The earlier objection, nodes times files lookups, was a wrong guess. In a cold start each node sends and answers three lookups per file, whatever
the number of nodes, and it already read all manifests and ranked all nodes for every path.

| Option | Why not |
|---|---|
| The files of the highest upload epoch, or the newest paths in the catalog's image | Still a sample: a dropped table removes it, and N174 stays. |
| Admit a disk once no peer reports an unavailable file of its share | Nobody checks a file whose three targets have not started yet. |
| Copy every under-replicated file, as a pending disk does | The second node of a cold start would copy all of the first. Outside its share, an unreachable target counts as a holder. |

**Cost in availability.** After a cold start of all blob nodes with three dead ones, ingest waits for one of those or for the override. That state
cannot be told from K3. The first version also kept a single restarted node from being ready during such an outage. Now a recorded disk ignores a file whose
targets are all down if a live peer is admitted (`nodesRestartInTurnWhileAllTargetsOfAnObjectAreDown`). So a rolled-back disk is still ready without a
handoff replica if all three targets and the other holders are down. A lookup response names the paths whose loss its disk has accepted, so nodes that
did not need the override under the old rule do not need it after an upgrade.

**Cost of a start** (computed, not measured). Per million files: a million local file lookups, and three million remote ones in 500 sequential batches,
about 250 MB of requests. No disk can skip it, because a copy of a disk has the same state file as the original.

**No fix.** Disk copies that hold every file of the catalog are valid disks. Returning to the originals later is then a rollback of all disks.

## A cold start beside dead nodes (CH17)

A file without a live replica has two explanations: its three nodes are down, or the live disks are copies from before its commit and its nodes have not started yet.
The replicas cannot tell them apart, because a disk that is no target of the file has the same ones either way. So an admitted disk now also stores the catalog's
*position*: incarnation, latest snapshot id with its commit time, and newest backup (`CatalogPositionRecorder`). A file of that position was committed while the disk was in service, so it says nothing about the disk's age,
and is treated as it is beside an admitted peer. Every later file must still have a live replica, so a set of copies that lacks a commit is refused as before.

| Option | Why not |
|---|---|
| Admit a majority | The first find above had five of eight nodes on copies. A majority is only a further condition, so that the first nodes of an ordinary start wait for their peers. |
| Admit a disk that matches its witness | A copy matches if its node got no file since, and a reboot erases the witness. |
| A token for each start, on the disk and in the catalog | A copy of a running disk has it. A periodic one costs a catalog commit per node and period, and still misses the last period. |
| Admit after a timeout | It reopens K3 for a slow start. |

**Cost.** One small write and fsync per disk when the position has changed, at most twice a second. A second pass over the manifests in a cold start with an unavailable file.

**Still refused.** A file that was committed after every live disk last recorded its position, with all its nodes down: those disks have the bytes of copies from that time, so no rule can
admit them and refuse K3. The same holds for a suspended catalog (N383). Also refused: a position whose snapshot has expired, and the first start after the upgrade, when no disk has one.

**A disk that its position admitted then admits rolled-back peers.** That is intended. The position shows what a running admitted peer shows: not all disks are copies, and every unavailable file is older than a disk in service.
Admission never kept some copies from taking writes. With the three nodes up, the same copies fetch what they lack and are admitted too. Returning to their originals is then a rollback, of which a file survives two.
On separate processes, one current disk and three copies of seven took an `INSERT` while the copies were not ready, and no row was missing once the other three returned.
