# A3: a large backup could not be restored

- **Found by:** a model that reviewed the release.
- **Symptom:** `Catalog command is too large` for five tables of 25,000 files.
- **Cause:** The backup was one log entry.
- **Fix:** It is staged in parts of 1 MiB.
- **Test:** `CatalogOwnershipTest.restoresBackupThatIsLargerThanOneLogEntry`.
- **Cost:** A new log entry. The parts of an abandoned restore stay in the state until the next restore.

**Retest** (independent model tester, operator tools). A 2.7 MB backup of 67 tables restored from S3 with every acknowledged record, after one restore
command was killed and all members were killed during the next.
