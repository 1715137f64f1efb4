# N42: a restore selects a stale backup on disks of the previous version

- **Found by:** an independent model tester, catalog. It is a gap in the fix of C2.
- **Symptom:** With only a stale blob node started, the restore succeeded with 1,000 of 4,000 rows, and the newer backups were deleted.
- **Cause:** Those disks record no members and the emptied catalog knew one node, so one answer counted as a complete listing.
- **Fix:** The blob nodes that the selected backup names count as members for a second listing, unless a disk records their removal. Naming a backup skips the check.
- **Test:** `BlobRecoveryTest.countsExpectedNodesThatNoDiskRecords`, `CatalogRestorerTest.restoresOnlyNamedBackupWhileItsBlobNodesAreMissing`.
- **Cost:** One more listing per restore. If several of those nodes are lost or renamed, the restore needs `--backup`.
- **Open:** Nothing on such a disk names the nodes that were added after its newest backup. If the running nodes were down since before that,
  their disks are byte for byte those of a cluster that never grew, so no rule can refuse the one restore and allow the other.
  `BlobRecoveryTest.countsAddedNodesThatNeitherDiskNorBackupRecords` is expected to fail.

The losing sequence:

1. Under 48cf409, blob nodes A and B store backup 1, which names only them, and stop.
2. Nodes C, D and E are added. They store more files and backup 2, and Kafka is trimmed up to it.
3. The catalog is lost before a later version has run with A or B and any of the others.
4. The operator starts only A and B, although the manual says to start all blob nodes. The restore takes backup 1.
5. The partition stops at the trimmed offsets. When C, D and E return, their files are collected as orphans.

Suspending the catalog when backup 2 appears was rejected: after `--backup`, or a late backup of the previous owner, such a backup is legitimate.

**Retest** (independent model tester, operator tools). With only two stale disks of 48cf409 running, out of four or five, the restore was refused, and
with all running it took the newest backup.

**Later.** Closed by [explicit-restore.md](../design/explicit-restore.md), which replaces the open parts and tests above.
