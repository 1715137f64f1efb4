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
- **New nodes:** On S3, an emptied catalog all of whose nodes have new ids or addresses has the same bytes as another cluster on the bucket, so it must serve, and `SELECT` gives `42P01`. Its restore undid a `DROP ... IF EXISTS`, which left no trace.
  - Fix: a catalog that was never restored records those names (`SkippedDrops`). The restore of another catalog's backup omits such a user, and refuses such a table or view.
  - Rejected: refusing the drop if any foreign backup has the name. That fails the first migration script of a second cluster on the bucket, and misses a backup that blank disks hide. Also omitting the table: a test cluster's drop would delete production's files.
  - Test: `SkippedDropsTest`, `SkippedDefinitionTest`, and `CatalogOwnershipTest.restoreOntoNewNodesKeepsAnAcknowledgedDropOfAnAbsentUser`, whose batch now declares the drop as SQL does.
  - Still open: the `42P01`. `58030` for the names in foreign backups would answer wrongly in the second cluster, whose migration tool asks for its table and expects `42P01`. The expected failure is `RestoreWindowTest.emptiedCatalogWithOnlyNewNodesDoesNotDenyATable`.
  - Cost: one more catalog command for a commit with new names, up to 1,000 names. The first version recorded them only in a catalog without tables, which missed a drop beside a scratch table.

**Retest** (independent model tester, restore and upgrade). Right under writes with paused or killed writers, Kafka down, a reboot, open transactions and on S3. It found N344 and N345, and that a blank blob disk can hide the backup.

**Retest** (independent model tester, restore). On S3 with new nodes, no drop was undone with savepoints, failed blocks, idempotent migrations or a drop during the restore.
