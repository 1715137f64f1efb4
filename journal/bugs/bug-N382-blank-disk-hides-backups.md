# N382: a blank blob disk alone makes an emptied catalog look new (open)

- **Found by:** the tester of N381.
- **How it showed:** While a blank disk was the only registered blob node, `SELECT` gave `42P01`, and the restore undid an acknowledged `DROP USER IF EXISTS`. The node reported that it was ready.
- **Cause:** Neither the catalog nor the disk knows of another blob node, so the listing of the backups is empty and complete, as in a new cluster of one node.
- **Fix:** None. It needs a record of the store's nodes outside both disks.
- **Test:** `BlankDiskTest.doesNotReportAStoreWithoutBackups`, an expected failure.
- **Cost:** None.
