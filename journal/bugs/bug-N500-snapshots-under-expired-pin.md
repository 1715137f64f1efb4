# N500: system.snapshots failed once the pinned snapshot had expired

- **Found by:** an independent model tester, in the fix of N461.
- **How it showed:** After `SET snapshot_id = N` and the expiry of N, `system.snapshots` failed with `72000`.
- **Cause:** Recording the read opened the statement's snapshot, which is the pinned one.
- **Fix:** A read is recorded from the definitions of the transaction or the latest snapshot ([N502](bug-N502-unrecorded-system-table-read.md)).
- **Test:** `StatementLifecycleTest.listsSnapshotsAfterThePinnedOneHasExpired`.
- **Cost:** None.
