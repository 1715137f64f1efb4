# C2: a restore selects a stale backup from a partial listing

**Found by.** Two independent model testers, operator tools and storage.

**How it showed.** Only a node that had been down answered the listing. The restore brought back 1,000 of 4,000 rows, and the
newer files were deleted.

**Cause.** The listing was the union of whichever nodes answered, and an empty catalog does not know which nodes exist.

**Fix.** Each disk records the members of its store (`DiskState`). A catalog object gets an empty marker on a majority of them,
and `StoreListing` fails unless a caught-up majority, or every member, answers. A marker without a reachable replica makes the
read fail instead of hiding the backup. Backups of the earlier version have no markers, so listing them may lack only one node.

**Test.** `BlobRecoveryTest.remembersItsPeersAfterTheCatalogIsLost`, `listsCatalogObjectWhileAllItsReplicasAreInADownMinority`,
`refusesCatalogObjectWithoutAMajority`, `nodeThatWasDownLearnsOfRemovedMembers`.

**Cost.** Every blob node fsyncs a marker for each claim (every 5 s) and backup. With half of the blob nodes down there is no
backup, DDL or collection, and a suspended catalog stays so. That cannot be avoided: if one half could write a backup alone and
the other list alone, the restore would be stale.

**Rejected.** A majority listing without markers: two replicas of seven can both be in the minority. Allowing one missing node
only: it would stop backups during a zone outage.

**Limit.** A disk that is rolled back after it acknowledged a marker still counts, until it has fetched from a peer.

**Mistake in the first fix.** `nodeThatWasDownLearnsOfRemovedMembers` failed once on a busy machine. Removing two nodes had left
one replica, and the listing did not wait for its node. Removals could likewise leave a marker on a minority. Now only listings
of catalog objects return early, and a removal first copies the markers to all live nodes
(`keepsMarkersOnAMajorityWhenTheirNodesAreRemoved`).

**Retest.** A new independent model tester (operator tools) found N42, and the storage tester N38 and N39.
