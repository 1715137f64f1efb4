# N56: restoring another catalog's backup deleted a suspended catalog's backups

- **Found by:** an independent model tester, operator tools.
- **Symptom:** After one `catalog restore --backup` with the path of another storage id, 6,880 saved rows could no longer be restored.
- **Cause:** A restore deleted the backups of the catalog that it replaced, assuming that this had no tables. A suspended catalog may have some.
- **Fix:** A catalog with tables refuses such a backup. The backups of a replaced catalog are deleted only if the newest has no tables.
- **Test:** `CatalogRestorerTest.keepsBackupsOfSuspendedCatalogWhenAnotherIsNamed`.
- **Cost:** To replace a suspended catalog with another one, its directories must be emptied first.

**Retest** (independent model tester, storage). The original case was rerun on MinIO: the suspended catalog refused the other catalog's backup, kept
its own backups, and a later restore returned every record.

**Retest** (independent model tester, operator tools). A catalog rolled back to before its first table was given another catalog's backup on a shared
bucket: that was refused while the owner ran and accepted after it stopped, its own backups stayed, and both catalogs were then restored with every
record, in two runs.
