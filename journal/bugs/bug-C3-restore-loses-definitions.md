# C3: a restore lost recent DDL and user changes

- **Found by:** an independent model tester.
- **Symptom:** A new table was gone, 1,000 values of an added column were NULL, and a dropped administrator could log in.
- **Cause:** Backups followed a change by up to a minute, and began with the first table.
- **Fix:** The leader backs up a definition change at once, and the statement waits for that. A restore waits for its first backup too.
- **Test:** `CatalogRestorerTest`, and `RestoreScenario` on blob nodes and on S3.
- **Cost:** Each DDL statement writes a whole backup. Without a majority of the blob nodes, or without S3, it takes effect but reports `58030`. A `DROP TABLE` in a store that refuses all writes succeeds without a backup.

`RESUME INGEST` does not wait for a backup. If a restore undoes it, the partition stops again.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of C3.
