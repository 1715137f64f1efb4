# N168: a restore counted replicas that the store had already deleted

- **Found by:** an independent model tester, storage.
- **Symptom:** A full store freed dropped or expired files while one of three blob nodes was down, and the catalog was lost. That node returned, but could
  not reach its peers until the restore had ended. The restore omitted nothing. Repair then removed the files, and scans of the table failed with `58030`.
- **Cause:** The restore took the union of the nodes' listings, while repair removes a replica as soon as one peer remembers its deletion.
- **Fix:** The restore also asks the nodes that receive a file's deletion whether they remember one (`findDeletedObjects`), and treats such a file as missing.
  That applies both to the files that it omits and to its check that the others exist.
- **Rejected:** Omitting these replicas from every listing would hide them from garbage collection.
- **Test:** `BlobRecoveryTest.findsDeletionThatOtherNodesMissed`, `CatalogOwnershipTest.freesFullStoreAndKeepsNewestBackupRestorable` and
  `CatalogRestorerTest.refusesBackupWithADeletedFileThatIsStillListed`.
- **Cost:** A restore asks up to six nodes for the state of each listed file, in batches. No format or call changes.
- **Limit:** A deletion stays unknown if every node that applied it is unreachable during the restore, and returns without a restart.

**Retest** (independent model tester, operator tools). A restore beside a cut-off blob node that had missed a retention purge omitted the 1,000
expired rows, and the table was readable and verified.
