# N385: TRUNCATE removed rejected records that a later copy had missed

- **Found by:** an independent model tester, by reading the fix of [N316](bug-N316-ddl-skipped-in-old-snapshot.md).
- **How it showed:** Above `READ COMMITTED`, a transaction truncated a table and then copied `system.rejected_records`. It committed although more records were rejected meanwhile, and those were in neither place.
- **Cause:** Since N316, only a read before the `TRUNCATE` conflicted with ingest, because a later read of the table sees none of its stored rows. The system table does show the stored records.
- **Fix:** A read of `system.rejected_records` counts in either order.
- **Test:** `OwnChangesTest.keepsRejectedRecordsThatArriveAfterACopyThatFollowsTheTruncation`.
- **Cost:** The read counts for every table that the transaction truncates, whatever its `WHERE` clause.

**Retest** (independent model tester, late fixes). Eight ways of reading rejected records gave `40001`.
