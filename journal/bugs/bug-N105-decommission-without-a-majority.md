# N105: with half of the blob nodes down, decommission refused and advised to decommission

- **Found by:** independent model tester, operator tools, in a retest of [N75](bug-N75-decommission-before-restore.md).
- **How it showed:** With three of six blob nodes stopped and every file repaired, `node decommission` failed with "decommission those that are lost". The operator could not tell whether `--accept-data-loss` would lose anything.
- **Cause:** Finding the backups of other catalogs needs a majority, and ran before the check of the current catalog's files.
- **Fix:** The current catalog's files are checked first. If only the other check fails, the error says that they are intact, and when the flag loses nothing. The manual says so too.
- **Rejected:** Skipping that check if the catalog has tables. An application can create a table in an emptied catalog before the operator restores it, which would bring N75 back.
- **Test:** `BlobOperationsTest.refusesToRemoveTheLastCopyWhileTheCatalogAwaitsItsRestore`.
- **Cost:** The refusal stays.

**Retest** (independent model tester, clients and connectors). With three of six blob nodes killed in turn, the error said that the files were intact
and --accept-data-loss lost no row of eight tables; killed together, it named unavailable files instead.
