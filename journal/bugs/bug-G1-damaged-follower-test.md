# G1: a recovering catalog member counted as ready

- **Found by:** CI.
- **Symptom:** `catchesUpDamagedFollowerFromSnapshot` failed in two of four full runs.
- **Cause:** The test stopped a second member once the damaged one had the latest snapshot id, which it can load from its own disk before it may vote. `/ready` made the same mistake.
- **Fix:** `/ready` and the test wait for `RaftMember.hasRecovered`; see [the options](../design/catalog-recovery.md#when-may-the-next-member-stop). An independent model tester judged the changed test as strict as before.
- **Test:** `CatalogRecoveryTest.reportsNoRecoveryForStateLoadedFromUnprovenDisk`.
- **Cost:** A catalog node reports ready later.
