# N75: decommission removed last copies while the catalog awaited its restore

- **Found by:** independent model tester, operator tools.
- **How it showed:** With the catalog emptied, three stopped blob nodes of six were removed without `--accept-data-loss`. The restore then failed on a missing object.
- **Cause:** The check took the needed files from the current catalog, which had none.
- **Fix:** It also requires the newest backup of every other storage id, and the files of that backup.
- **Test:** `BlobOperationsTest.refusesToRemoveTheLastCopyWhileTheCatalogAwaitsItsRestore`.
- **Cost:** Removing a stopped node needs the flag while half of the blob nodes are down, or if an abandoned catalog in the store lacks a file.

**Retest** (independent model tester, storage). The original case was rerun: all three removals were refused, and the restore returned every record.

**Retest** (independent model tester, operator tools). With an emptied catalog, removing three stopped blob nodes of six or of seven was refused and
the restore returned every row, but three fully repaired nodes of six can no longer be removed without the flag (N105).
