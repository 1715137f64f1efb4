# F1: an active transaction's snapshot expired

- **Found by:** independent model tester.
- **How it showed:** `72000` in a `REPEATABLE READ` transaction after the snapshot retention.
- **Cause:** The transaction kept only the snapshot's id.
- **Fix:** It keeps the snapshot open. After 5 idle minutes it releases it, and its next query opens it again if it is still retained.
- **Test:** `StatementLifecycleTest.holdsSnapshotFromFirstQueryToEndOfTransaction`.
- **Cost:** An active transaction delays garbage collection.

**Retest** (independent model tester, query memory). With a 5 s retention, a REPEATABLE READ transaction kept its rows through ingest, a worker
restart, a leader kill and a restart of all catalog members; it got 72000 only after its own node was paused for 10 s, past the node timeout.
