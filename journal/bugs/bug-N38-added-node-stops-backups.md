# N38: adding a blob node while one is down stops backups

- **Found by:** an independent model tester, storage. The fixes of C1 and C2 caused it.
- **Symptom:** With one of three blob nodes dead, DDL failed with 58030 for as long as a fourth copied its replicas.
- **Cause:** A new disk counted for listings only after all its copies, although catalog listings need only the markers.
- **Fix:** `QuorumSynchronizer` copies the markers on its own thread, and `DiskState.hasMarkers` records that.
- **Test:** `BlobRecoveryTest.addedNodeCountsForCatalogObjectsBeforeItHasItsReplicas`.
- **Cost:** One thread per blob node and one more field in `.disk-state`.
- **Limit:** A replaced or renamed disk needs answers from half of all members, because the old disk may have been part of a marker's majority.

**Retest** (independent model tester, history check). A fourth blob node was added under continuous DDL while one of three was dead, with a store of a
few megabytes, and no statement failed.
