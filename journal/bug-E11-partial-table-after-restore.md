# E11: a restore returned a dropped table with part of its rows

- **Found by:** an independent model tester, reviewing the test of A9.
- **Symptom:** After `DROP TABLE` had freed a store that refused every write, a restore returned that table with few or no rows.
- **Cause:** One seal covered all tables, so a restore could not tell a dropped table from expired or lost files, and omitted whatever was missing.
- **Fix:** Each table has its own seal, which the leader deletes before the table's first file. A restore omits a table that lacks both its seal and a file.
  A drop leaves the common seal, so a lost file of another table still fails the restore. The command prints every omitted table, and the row count of omitted expired files.
- **Test:** In `CatalogOwnershipTest`: `freesFullStoreAndKeepsNewestBackupRestorable` and `restoresNoPartialTableAfterDropFreesFullStore`.
  `keepsFilesOfNewestBackupWhileBackupsFailOnStoreWithSpace` has the assertions of the test of 451359f, for a store that is not full.
- **Cost:** One small object for each table, and a listing in each backup after the set of tables changes.
- **Limit:** The common seal is still deleted for expired files, and in a store that has been full since before the upgrade. A restore then omits and reports any missing file.

**Retest** (independent model tester, storage). On an S3 store that refused every write, a drop freed the table's files, and a restore omitted and
named that table and returned the others whole.
