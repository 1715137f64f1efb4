# N121: decommission removed the last copy of a file that only the newest backup needed

- **Found by:** a model that read the code.
- **Symptom:** A compaction committed, and then the store refused backups. `node decommission` removed a stopped node with the last copy of an input of that
  compaction, without `--accept-data-loss`. A restore then failed with "The backup refers to a missing object".
- **Cause:** The check assumed that the newest backup's snapshot is retained. A full store (A9) and a full heap (E5) both expire it.
- **Fix:** The check reads the backup and adds its files and manifests (`RequiredObjects`).
- **Test:** `CatalogOwnershipTest.boundsHistoryAndKeepsFilesOfBackupOrOpenSnapshot` and `freesFullStoreAndKeepsNewestBackupRestorable`.
- **Cost:** The command reads one backup. Files that a full store has freed count as missing until the next backup, so the command refuses meanwhile.

**Retest** (independent model tester, storage). Decommission refused to remove a holder of a file that only the newest backup needed after history
truncation, and removed a stopped node under load just after a restore without losing a row.
