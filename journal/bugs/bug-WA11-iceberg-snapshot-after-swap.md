# WA11: SQL and Iceberg gave different rows for one name and snapshot

- **Found by:** independent model tester, specifications.
- **How it showed:** After two tables swapped names, `SET snapshot_id = N` read one of them and `table.scan(snapshot_id=N)` the other.
- **Cause:** SQL resolves a name at the snapshot. Iceberg resolves it now, and listed that table's whole history.
- **Fix:** The listed history starts after the last snapshot at which another table had the name. A rename to an unused name keeps it, since SQL has no other answer there. The commit summaries alone do not show a former owner that made no commit, so the first snapshot is opened.
- **Test:** `EndpointTest.omitsTheSnapshotsAtWhichAnotherTableHadTheName`.
- **Cost:** After a swap, only SQL reads the earlier snapshots. Loading a table that has an unexpired `ALTER` opens one more snapshot.

**Retest** (independent model tester, sources, console and access). Iceberg and SQL agreed after two swaps.
