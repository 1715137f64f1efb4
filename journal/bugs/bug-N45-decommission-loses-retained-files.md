# N45: removing stopped blob nodes in turn loses files of retained snapshots

- **Found by:** an independent model tester, storage. It is a gap in the fix of C6.
- **Symptom:** Three of six nodes were stopped and removed one after another. All commands succeeded, and older snapshots failed with 58030.
- **Cause:** Older snapshots were checked only while several nodes were down. That assumed two copies, but a removal does not wait for repair.
- **Fix:** They are always checked. The leader lists the files that retained commits removed.
- **Rejected:** Opening every retained snapshot, which takes time in proportion to snapshots times files.
- **Test:** `BlobOperationsTest.refusesToRemoveAStoppedNodeWithTheLastCopyOfAFile`.
- **Cost:** The new call `catalog.list_replaced_paths`, so the check needs an upgraded leader.

**Retest** (independent model tester, operator tools). Removing the three stopped holders of a dropped table's retained file was refused, but the
check passes while the catalog is emptied for a restore (N75).
