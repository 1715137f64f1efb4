# N382: a blank blob disk alone made an emptied catalog look new

- **Found by:** the tester of N381.
- **How it showed:** While a blank disk was the only registered blob node, `SELECT` gave `42P01`, and the restore undid an acknowledged `DROP USER IF EXISTS`.
- **Cause:** Neither the catalog nor the disk knows of another blob node, so the listing of the backups was empty and complete, as in a new cluster of one node.
- **Fix:** An empty listing fails while fewer than `blob.min_replicas` nodes are registered, since no store could have been written by so few. The first guess, that this needs a record outside both disks, overlooked that setting.
- **What no fix can do:** Two blank disks, or one with `blob.min_replicas=1`, beside an emptied catalog have the same bytes and settings as a new cluster, which must serve. There `SELECT` gives `42P01` until an old disk registers. The restore keeps the drops, as in [LS10](bug-LS10-statements-around-a-restore.md).
- **Test:** `BlankDiskTest.doesNotReportAStoreWithoutBackups`, and the expected failure `doesNotReportAStoreWithoutBackupsBesideASecondBlankDisk`.
- **Cost:** A new cluster with too few blob nodes for a write answers `58030`, which names the setting, instead of `42P01`.

**Retest** (independent model tester, restore). First starts with one and two blob nodes work. The blank disk was not tried again.
