# E5: the snapshot history exhausted the catalog's heap

- **Found by:** an independent model tester, storage.
- **Symptom:** With 1,000 tables, a catalog with 317 MiB of heap died after 8,000 to 10,000 snapshots.
- **Cause:** Each snapshot copied the map of all tables, and each checkpoint the table's source positions. Every node kept an hour of snapshots, whatever their size.
- **Fix:** Both maps are persistent trees (PCollections). That alone is not enough: 30,000 appends and 5,000 merges over 1,000 tables still took 68 MB, and 1,000 busy tables commit that in five minutes.
  So each commit's heap size is estimated (87 MB for that history). A replica keeps a sixteenth of its heap and fetches older snapshots from the leader.
  The leader expires snapshots early above a quarter of its heap, and logs that.
  An open snapshot or failing backups hold that back, so above half of the heap the leader removes snapshots regardless, but not their files.
  Orphan collection deletes those once the snapshot is closed and a newer backup exists.
- **Test:** `SnapshotHistoryTest`, `CatalogOwnershipTest.boundsHistoryAndKeepsFilesOfBackupOrOpenSnapshot`.
- **Cost:** One dependency, and a table lookup takes logarithmic time. With too little heap, time travel reaches back less than `catalog.snapshot_retention`.
- **Limits:** A transaction that stays open for half a heap of commits gets `72000`. The leader's heap sets the bound, so members need equal heaps.

**Retest** (independent model tester, query memory). A writer caught up on 100 tables of 200 sparse columns and a 4 GiB catalog kept 45,000 snapshots,
but a catalog with 317 MiB of heap died at the Raft image of a full history and at each restart (N83).

**Retest** (independent model tester, storage). Thousands of wide DDL commits with an open transaction, and later with failing backups, kept the
history bounded; the transaction got 72000, files stayed until it closed, and a restore returned every record.
