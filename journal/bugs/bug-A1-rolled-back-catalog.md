# A1: a rolled-back catalog served and deleted newer files

- **Found by:** a model that reviewed the release.
- **Symptom:** One flipped bit in a sole member's log took 13 tables to 0. A stale member with two empty ones took 360 rows to 72.
- **Cause:** The recovery gate opened once all members answered, and the collector trusted the resulting state.
- **Fix:** A catalog that is behind a witness, a replica, a stored claim or a backup is suspended until a restore. See [the design](../design/catalog-ownership.md).
- **Test:** `CatalogOwnershipTest`, `CatalogRestoreTest`, `OwnershipSimulation` and the fault kind `roll_back_catalog`.
- **Cost:** New log entries, so members of two versions cannot be mixed. One claim is written every 5 s. After a reboot of a majority of the members, nothing is served until a majority of the blob nodes answers.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of A1.
