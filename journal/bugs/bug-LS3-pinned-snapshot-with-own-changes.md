# LS3: undoing a change in a transaction emptied the table

- **Found by:** an independent model tester.
- **How it showed:** `BEGIN; TRUNCATE t; SET LOCAL snapshot_id = N; INSERT INTO t SELECT * FROM t; COMMIT` inserted no row. A second `INSERT` at the snapshot also read the rows of the first.
- **Cause:** The transaction's pending writes, which belong to the current table, were laid over the pinned snapshot.
- **Fix:** Under `snapshot_id`, a name reads that snapshot alone. Only a table that the transaction created, and whose name the snapshot lacks, is read from its own changes. A `DELETE` at the snapshot omits the rows that the transaction has already removed, so it counts each once.
- **Test:** `OwnChangesTest.restoresATableFromAPinnedSnapshotAtomically`, `countsARowOnceInDeletionsAtAPinnedSnapshot`; `GeneratedHistoryTest`.
- **Cost:** A transaction no longer sees its changes to existing tables while `snapshot_id` is set.

**Retest** (independent model tester, transactions). Undoing from a pinned snapshot, through views, re-created tables and deletions gave the documented results.
