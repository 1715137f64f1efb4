# A3: a large backup could not be restored

- **Found by:** a model that reviewed the release.
- **Symptom:** `Catalog command is too large` for five tables of 25,000 files.
- **Cause:** The backup was one log entry.
- **Fix:** It is staged in parts of 1 MiB.
- **Test:** `CatalogOwnershipTest.restoresBackupThatIsLargerThanOneLogEntry`.
- **Cost:** A new log entry. The parts of an abandoned restore stay in the state until the next restore.
