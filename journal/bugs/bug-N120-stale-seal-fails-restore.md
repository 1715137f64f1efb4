# N120: a blob node that missed the deletion of a seal failed every restore

- **Found by:** a model that read the code. An independent model tester, operator tools, also showed it with a shorter `retention` (N140).
- **Symptom:** With one of three blob nodes down and the others' disks full, `DROP TABLE` freed the table's files. The catalog was lost before the next
  backup. With all nodes started, the restore failed with "The backup refers to a missing object", so no table came back.
- **Cause:** A listing is the union of the nodes' objects and markers, and nothing removes a marker whose deletion a node missed. The table thus still had its seal.
- **Fix:** A seal counts as deleted if half of the blob nodes answer without its marker (`listUndeletedObjects`), since a majority has the marker of a
  written object. The leader deletes files only once that holds. Both kinds of seal use this rule. Backups and claims keep the union, where an extra entry is the safe error.
- **Rejected:** Deleting a seal only while every node answers would keep a store full while one node is down. A durable tombstone needs space.
- **Test:** `BlobRecoveryTest.omitsCatalogObjectOnlyIfHalfOfTheNodesLackItsMarker`. In `CatalogOwnershipTest`: `freesFullStoreAndKeepsNewestBackupRestorable`
  and `freesFullStoreOnlyAfterTheSealIsGone`.
- **Cost:** Two more listings for each deletion of seals. No format or call changes.
- **Limit:** The restore needs the disks that applied the deletion. If one of them is replaced before the next backup, it copies the stale marker; that belongs to
  the [open part of E11](bug-E11-partial-table-after-restore.md).

**Retest** (independent model tester, storage). After a full store freed expired files while a blob node was down, the restore omitted and reported
them; if the returning node could not reach its peers until after the restore, the table came back unreadable (N168), and stale backup markers made a
later restore ambiguous (N169).

**Later.** Closed by [explicit-restore.md](../design/explicit-restore.md), which replaces the open parts and tests above.
