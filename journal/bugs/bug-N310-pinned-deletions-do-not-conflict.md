# N310: two REPEATABLE READ sessions deleted one row under snapshot_id

- **Found by:** a model reviewer, by reading; reproduced by the model that fixed it.
- **How it showed:** Both commits succeeded, and both had counted the row.
- **Cause:** Nothing was recorded for a statement at a pinned snapshot, and nothing for `DELETE FROM system.rejected_records`.
- **Fix:** Above `READ COMMITTED`, every deletion requires that no statement has changed the table since the snapshot in which it selected.
- **Test:** `OwnChangesTest.refusesASecondDeletionOfARowAtAPinnedSnapshot`.
- **Cost:** At those levels, a `DELETE` at a snapshot that precedes any statement on the table fails with `40001`; `READ COMMITTED` allows it.
