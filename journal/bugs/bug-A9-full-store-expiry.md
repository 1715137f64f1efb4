# A9: a full store deleted the files of the last backup

- **Found by:** a model that read the code.
- **Symptom:** Once a backup failed for lack of space, all snapshots could expire, so no backup could be restored.
- **Cause:** Deleting was the only way to make room, and it included compaction inputs whose outputs no backup listed.
- **Fix:** Backups may use `blob.min_free_space`. Where even that fails, the leader deletes a seal object, and then only dropped and wholly expired data files. A restore that finds no seal omits the missing files. This also frees a full S3 bucket (E11).
- **Test:** `CatalogOwnershipTest.freesFullStoreAndKeepsNewestBackupRestorable`.
- **Cost:** A new object, and one more listing per backup. Until the next backup, a restore cannot tell a lost file from a deleted one. Dropped tables have their own seals: see bug-E11-partial-table-after-restore.md.

The first fix made expiry always wait for a backup. On S3, which has no reserve, a full bucket then stayed full. A ballast object was rejected, because uploads can overshoot a quota by any amount.

**Retest** (independent model tester, operator tools). Full-store expiry: with the bucket refusing every write, a dropped table's files were deleted,
and once writes worked again the backup restored the other tables completely; the restore fails while writes are refused (N76).
