# N169: leftover backups of a replaced catalog blocked later restores and decommissioning

- **Found by:** an independent model tester, storage.
- **Symptom:** DDL ran in an emptied catalog before its restore. The next restore failed with "backups of several catalogs", and the removal of a stopped
  blob node was refused for "a file of an earlier catalog". Nothing was lost.
- **Cause:** The restore deleted the replaced catalog's backups once. A blob node that was down kept their markers, and a backup that the replaced leader
  was still writing remained whole.
- **Fix:** Before the deletion, the restore writes the tombstone `<newest backup>.replaced`, which a majority of the blob nodes records. The search for other
  catalogs ignores the backups up to it, and a later one without tables. A later one with tables still counts, because an old catalog disk can return.
- **Rejected:** The marker count of [N120](bug-N120-stale-seal-fails-restore.md) would hide the backups of 48cf409, which have no markers, and not the late backup.
  Ignoring every catalog without tables would restore an abandoned catalog in place of one that has only users.
- **Test:** `CatalogRestorerTest.ignoresLeftoverBackupsOfReplacedCatalogUnlessTheyHaveNewTables`.
- **Cost:** One permanent object of one byte for each such restore. Earlier versions ignore it.
- **Limit:** There is no tombstone after a restore by an earlier version, or if the command or the store fails just after the restore has committed. Leftovers then need `--backup`.

**Retest** (independent model tester, operator tools). Three successive restores, each after CREATE USER in the emptied catalog, and blob node
removals between them all succeeded.
