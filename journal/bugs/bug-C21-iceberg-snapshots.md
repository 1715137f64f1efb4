# C21: Iceberg clients miss snapshots

**Found by.** An independent model tester, clients and connectors.

**How it showed.** `Table.refresh()` never saw a commit. The current snapshot id vanished when another table committed.
`TIMESTAMP AS OF` failed.

**Cause.** The response had no `metadata-location`, by which the Java client detects a change. The history held the
table's own commits and only the latest of the others. The library's builder keeps one entry of the snapshot log.

**Fix.** The location names the snapshot, and the S3 endpoint serves that file. The history and the log hold every
unexpired snapshot since the table's creation, with times that never decrease. Listing only the table's own commits was
rejected: an idle table's last commit expires, and SQL accepts every id.

**Test.** `EndpointTest`: `refreshSeesCommitsAndNamesAReadableMetadataFile`,
`listsEverySnapshotSinceCreationUntilItExpires`, `timeTravelFindsTheLastCommitAtATime`.

**Cost.** An idle table's metadata is as large as a busy one's: about 250 bytes for each unexpired snapshot of the
cluster.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of C21.
