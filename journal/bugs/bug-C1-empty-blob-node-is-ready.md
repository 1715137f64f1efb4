# C1: replacing blob disks in turn loses files

**Found by.** Independent model tester, operator tools.

**How it showed.** Three disks were replaced one at a time, waiting for `/ready`. Two to five of six files existed nowhere.

**Cause.** An empty node was ready at once, and only its peers knew what it lacked.

**Fix.** `CatchUp` asks every peer for the objects that the node should hold, fetches them, and only then lets it be ready. The
disk records whether it has caught up, so a restart does not skip this. Peers remember the first disk id of each node, which tells
an added node (it has lost nothing, and needs no down peer) from a replaced one.

**Test.** `BlobRecoveryTest.replacedDisk*` and `addedNodeIsReadyWhileOthersAreDown`; `BlobOperationsTest`.

**Cost.** A node is not ready while it copies, at 24 MiB/s by default; `cluster start` gives up waiting after 3 minutes while the
copy goes on. A replaced disk waits while two other nodes are down. One new file and three new calls; nodes of the earlier version
do not answer them.

**Rejected.** Waiting for every peer: a node that is added to replace a dead one would never be ready.

**Limits.** Above 128 blob nodes only replaced disks wait; that path has not run at that size. A disk that is rolled back with its
state file counts as intact: it fetches what reachable peers list, but waits for none.

**Retest.** A new independent model tester (storage) found N38 and N40.

**Later.** [blob-disk-admission.md](../design/blob-disk-admission.md) has the rule that now decides the replica count and readiness.
