# N380: the check for an emptied catalog depended on a heartbeat

- **Found by:** a full CI run, in which `CatalogRecoveryTest.replacesDiskFromBeforeTheMembersWereEmptied` failed.
- **How it showed:** `CREATE TABLE` in an emptied catalog usually succeeded, and once failed with `58030`.
- **Cause:** The check compares the backup's nodes with the registered ones. The test left clients of the old catalog running, so the result depended on whether one had registered again. Two tests of `CatalogRestorerTest` had the same race.
- **Fix:** The check also counts the node that runs it, which may not be registered yet. These tests close the old clients before they empty the catalog.
- **Test:** `EmptiedCatalogCheckTest`, and the three tests, with their assertions unchanged.
- **Cost:** None.

**Retest** (independent model tester, late fixes). First starts and restores work; the race was not forced. The changed tests keep their assertions, but no longer keep an old client through the first emptying.
