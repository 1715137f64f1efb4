# N147: two restore procedures failed as the manual described them

- **Found by:** an independent model tester, operator tools.
- **Symptom:** After a change of the member count, nodes that kept running did not register, or failed with `58030` after the next election.
  A copy of a running cluster's bucket could not be restored if `tables/` was copied first. After an interrupted `cluster stop` of 48cf409, `cluster start` mixed the versions. Nothing was lost.
- **Cause:** The manual omitted that a node reads `catalog.addresses` only at its start, and that a backup must be copied before its files.
- **Fix:** The manual has both steps. The tester's runs with those steps restored every record. `cluster start` now has the version check of `cluster restart`.
- **Test:** `CatalogOwnershipTest.restoresCopyOfRunningStoreWholeOrNotAtAll` shows that an incomplete copy is refused. `ClusterOperationsTest.refusesToStartBesideAnIncompatibleVersion`.
- **Cost:** None.
