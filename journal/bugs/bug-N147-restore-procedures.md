# N147: two restore procedures failed as the manual described them

- **Found by:** an independent model tester, operator tools.
- **Symptom:** After a change of the member count, nodes that kept running did not register, or failed with `58030` after the next election.
  A copy of a running cluster's bucket could not be restored if `tables/` was copied first. After an interrupted `cluster stop` of 48cf409, `cluster start` mixed the versions. Nothing was lost.
- **Cause:** The manual omitted that a node reads `catalog.addresses` only at its start, and that a backup must be copied before its files.
- **Fix:** The manual has both steps. The tester's runs with those steps restored every record. `cluster start` now has the version check of `cluster restart`.
- **Test:** `CatalogOwnershipTest.restoresCopyOfRunningStoreWholeOrNotAtAll` shows that an incomplete copy is refused. `ClusterOperationsTest.refusesToStartBesideAnIncompatibleVersion`.
- **Cost:** None.

**Retest** (independent model tester, storage). A bucket copied in the manual's order during a drop, an expiry and ingest restored whole, and changes
from one member to three and from three to one kept every record.

**Retest** (independent model tester, clients and connectors). A cluster start beside 48cf409 nodes was refused with one node stopped, and it still
worked beside a paused node and after a killed catalog, but a larger node count still mixed the versions (N176).
