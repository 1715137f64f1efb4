# C11: caches answered wrongly after a restore

- **Found by:** an independent model tester.
- **Symptom:** Wrong counts, a scratch table's rows, and doubles decoded as integers.
- **Cause:** Every new catalog numbered its tables from 1, an added column took the field id of one that the restore had undone, and two restores of a backup used the same snapshot ids. Caches are keyed by these ids, and ignored the lower table versions of a backup.
- **Fix:** A catalog adds a random offset to its table ids. Snapshot ids come from the restore's claim, and each restore has its own range of field ids, which the parsing fingerprint covers. Restored tables and properties get new versions. Commands of another incarnation are refused.
- **Test:** `CatalogRestorerTest`, and `RestoreScenario` on blob nodes and on S3.
- **Cost:** Table ids in paths have up to 16 digits.

Clearing the caches at a restore was rejected: each cache of writers, planners, query nodes and Iceberg clients would need its own rule, and a race with running queries.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of C11.
