# N78: a new leader expired the open snapshot of a paused node

- **Found by:** an independent model tester, history check.
- **Symptom:** After a 12 s pause of the leader's process, its transaction that was older than `catalog.snapshot_retention` failed with `72000`.
- **Cause:** Reports of open snapshots are not replicated. A new leader waited for a node's report only until that node was down.
- **Fix:** It waits for every registered node as long as a report stays valid.
- **Test:** `SnapshotHistoryTest.newLeaderProtectsSnapshotsOfSilentNodeForUsageTimeout`.
- **Cost:** While a node is down, expiry and collection pause for up to 5 minutes after an election.

**Retest** (independent model tester, storage). The original case was rerun, and the transaction survived the 12 s pause and the election.

**Retest** (independent model tester, clients and connectors). A transaction older than the retention, on a table dropped since, kept its rows through
a 26 s pause and a 26 s network cut of its node, each with two killed catalog leaders.
