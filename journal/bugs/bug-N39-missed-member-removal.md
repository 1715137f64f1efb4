# N39: a paused blob node keeps counting removed nodes

- **Found by:** an independent model tester, storage. The fix of C2 caused it.
- **Symptom:** After a decommission during the pause, one of three blob nodes down stopped backups and DDL.
- **Cause:** A node learned of missed removals only at its start.
- **Fix:** While a disk has a member that is not registered, `QuorumSynchronizer` merges the members and markers of three sampled peers.
- **Test:** `BlobRecoveryTest.runningNodeLearnsOfRemovalsThatItMissed`.
- **Cost:** Up to three small listings per node and second in that state, and none otherwise.

**Retest** (independent model tester, history check). Three of seven blob nodes were decommissioned while another was paused, then a fourth, and with
one of the remaining three killed no DDL failed and no row was lost.
