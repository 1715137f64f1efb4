# N395: a restore undoes a `DROP TABLE` that succeeded on a full store

**Found by.** An independent model tester, by comparing pages of the manual.

**How it showed.** A restore before the next backup brings back the table, although the first guarantee includes all acknowledged DDL.

**Cause.** A drop is the only change that is acknowledged without a backup if the store is full, because it is how an operator frees space.

**Fix.** None yet. The drop could take effect and report `58030`, as `TRUNCATE` does.

**Test.** `CatalogOwnershipTest.restoreKeepsADropThatWasAcknowledgedOnAFullStore`, expected to fail.
