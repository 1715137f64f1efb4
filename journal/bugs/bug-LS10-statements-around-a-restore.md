# LS10: statements around a restore saw old rows, or were undone

- **Found by:** independent model testers, twice.
- **How it showed:** Before `catalog restore`, queries failed with `42P01`, and an acknowledged `DROP USER IF EXISTS` was undone. After it, `count(*)` lacked rows that clients had seen, and a `DELETE` missed them, so they returned.
- **Cause:** An emptied catalog served as a new one. Nothing held statements until writers had read the lost interval again.
- **Fix:**
  - While a catalog has never had a definition, its clients list the store's backups before they resolve a name or commit. A backup that names one of the cluster's nodes makes that fail with `58030` (`EmptiedCatalogCheck`).
  - A restore marks each table with a topic (`ReplayProgress`). The coordinating writer fetches the last stable offsets, and records the first snapshot that reaches them. SQL and Iceberg refuse the rows of earlier snapshots.
  - A stopped partition ends the wait, which is right only if no `RESUME INGEST` is lost. That statement now returns once a backup holds it.
  - A restore refuses a catalog in service that has users or views.
- **Options rejected:** Suspending every new catalog until it has listed the store: blob and Kafka nodes register through properties, and the procedure needs `system.nodes`. Refusing on any foreign backup: clusters may share a bucket.
- **Test:** `RestoreWindowTest`, `ReplayMonitorTest`, `ReplayCheckTest`. `RestoreScenario` waited for an empty `SHOW TABLES`, which is the bug; it now expects the refusal.
- **Cost:** Restored tables are unreadable without `snapshot_id` until Kafka and a writer run and have caught up. The statements of a new cluster list the backups until its first DDL, and need the store for that. A cluster that is re-created at the same addresses needs an empty store.
- **Limit:** On S3, an emptied catalog all of whose nodes have new ids or addresses cannot be told from another cluster on the bucket. It serves as empty, but its restore undoes no table, view or user that it created. It does undo a `DROP ... IF EXISTS` that found nothing: `CatalogOwnershipTest.restoreOntoNewNodesKeepsAnAcknowledgedDropOfAnAbsentUser` is expected to fail.

**Retest** (independent model tester, restore and upgrade). Right under writes with paused or killed writers, Kafka down, a reboot, open transactions and on S3. It found N344 and N345, and that a blank blob disk can hide the backup.
