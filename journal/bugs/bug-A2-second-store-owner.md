# A2: a second cluster on one bucket deleted the files of the first

- **Found by:** a model that reviewed the release.
- **Symptom:** After a restore of a live cluster's backup, the second cluster deleted every file that the first saved.
- **Cause:** Both had the same storage id, and neither knew of the other.
- **Fix:** Claims name one owner. A restore is refused while the owner renews them, and an owner that returns is suspended. See [the design](../design/catalog-ownership.md).
- **Test:** `CatalogOwnershipTest.transfersOwnershipOnlyFromStoppedCluster`, `OwnershipSimulation` and the fault kind `second_owner`.
- **Cost:** A restore takes 15 s longer. Each deletion round and backup lists the claims.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of A2.
