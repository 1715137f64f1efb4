# SE6: a restricted user read dropped columns and deleted rows from data files

- **Found by:** an independent model tester who read the code. The fixing model reproduced both cases with pyiceberg.
- **How it showed:** After `DROP COLUMN`, the served files still had the column. After `DELETE`, a path that was listed before still gave the deleted rows.
- **Cause:** The S3 endpoint served any file of a granted table whole.
- **Fix:** For a restricted user, the footer omits the dropped columns, and every byte to which it does not refer is zero. Blanking only the dropped chunks would leave their copies in the secondary indexes.
  A client with the earlier schema would then read NULL, so a key records the number of omitted columns and is refused once that changes. Refusing such tables altogether would be permanent, because compaction keeps dropped values.
  After a `DELETE` or `TRUNCATE`, a file must be in the latest snapshot, or its location must have the signature that the manifests of later snapshots add. Searching all retained snapshots instead would cost a file listing for each compaction.
- **Test:** `EndpointTest.omitsDroppedColumnsFromTheFilesOfARestrictedUser` and `refusesFilesWithDeletedRowsToARestrictedUser`.
- **Cost:** A restricted user's scan fails if a `DROP COLUMN`, or a `DELETE` that rewrites one of its files, commits meanwhile. That user's file locations change with each `DELETE`, and a request with an earlier location searches the table's file list. Stored formats are unchanged.

**Retest** (independent model tester, sources, console and access). Served files had no dropped value, and stale keys and snapshots were refused.
