# N56: restoring another catalog's backup deleted a suspended catalog's backups

- **Found by:** an independent model tester, operator tools.
- **Symptom:** After one `catalog restore --backup` with the path of another storage id, 6,880 saved rows could no longer be restored.
- **Cause:** A restore deleted the backups of the catalog that it replaced, assuming that this had no tables. A suspended catalog may have some.
- **Fix:** A catalog with tables refuses such a backup. The backups of a replaced catalog are deleted only if the newest has no tables.
- **Test:** `CatalogRestorerTest.keepsBackupsOfSuspendedCatalogWhenAnotherIsNamed`.
- **Cost:** To replace a suspended catalog with another one, its directories must be emptied first.

**Retest** (independent model tester, storage). The original case was rerun on MinIO: the suspended catalog refused the other catalog's backup, kept
its own backups, and a later restore returned every record.
