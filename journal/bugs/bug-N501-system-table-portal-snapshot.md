# N501: admin's portal of system tables read the snapshot of Execute

- **Found by:** an independent model tester, in the fix of N387.
- **How it showed:** A cursor over `system.tables` or `information_schema` showed a commit that came after its Bind message.
- **Cause:** The built-in `admin` has no snapshot until something reads one, and a system table read it only for its first row.
- **Fix:** Binding a system table selects the snapshot, unless the table shows only the state of nodes or sessions, which must answer without a catalog majority.
- **Test:** `StatementLifecycleTest.selectsTheSnapshotOfADeferredSystemQueryBeforeItsFirstRead`, `readsTheStateOfNodesWithoutAQuorumRead`.
- **Cost:** For `admin`, describing such a query takes a quorum read, as it does for other users.
