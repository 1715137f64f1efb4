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

**Open.** A store that refuses even a backup can record only deletions, so the seals say that files were freed, but not which. The losing sequence:

1. The store refuses every write. Retention drops a file, and the leader deletes the common seal and the file.
2. The store stays full. Otherwise the next backup, tried every second, writes a new seal.
3. Every replica of another file is lost, which is beyond the fault bounds, and so is the catalog.
4. The restore succeeds, and reports that file's rows as deleted to free the store. It should fail and name the file.

The opposite error needs a deleted seal to return on most blob disks ([N120](bug-N120-stale-seal-fails-restore.md)); the restore then fails at a freed file.
Without a lost file, a restore omits only rows that `DROP TABLE` or retention had removed from the running catalog.
`CatalogOwnershipTest.refusesRestoreWithLostFileAfterRetentionFreesFullStore` is expected to fail.

| Alternative | Why not |
|---|---|
| Keep every file of the newest backup | Tried in A9: a full bucket stayed full. |
| Omit only what the backup's `retention` has expired | The shorter `retention` that frees the store is in no backup. |
| Omit only a table's oldest files | Inputs of a later compaction are kept whatever their age, and deletions can be interrupted. |
| One seal for each file | It doubles the number of objects. |

**Retest** (independent model tester, storage). On an S3 store that refused every write, a drop freed the table's files, and a restore omitted and
named that table and returned the others whole.

**Later.** Closed by [explicit-restore.md](../design/explicit-restore.md), which replaces the open parts and tests above.
