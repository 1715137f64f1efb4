# N515: after a power loss, one down blob node keeps the catalog suspended

- **Found by:** an independent model tester of the fix for [N383](bug-N383-rolled-back-machine.md).
- **How it showed:** All machines lost power, and one of three blob nodes did not return. Every statement on a table gave `58030`, without the node's id or a remedy. Clusters of up to six blob nodes do the same.
- **Cause:** A suspended catalog allows for two rolled-back blob disks in its listing. Only the missing node can tell a power loss from the rollback of N383.
- **Fix, partial:** The error and the leader's log name the down blob nodes and the remedy. With `catalog.trust_local_state` on the leader, the listing needs a majority, and includes every reachable node. A newer backup or an unknown claim still needs a restore.
  The override does not apply to an empty or rolled-back directory, and ends when the member sees the catalog in service, so it covers no later suspension.
- **Fix, six nodes:** The listing required one node more than necessary if their number is even. One of six may now be down, and two of eight (`PowerLossListingTest.listsWithoutOneOfSixNodesButNotWithoutTwo`).
- **Still open, and without a fix:** With three to five nodes, the outage lasts until the node returns or the operator acts. [Any rule that serves there loses N383's row](../design/power-loss-or-rollback.md).
- **Option rejected:** The strict listing only for a sole member. Three members whose volumes are restored from snapshots together with a blob disk would then serve their old state.
- **Test:** `RolledBackMachineTest`: the two tests of the override, the test of the error, and the expected failure `servesAfterAPowerLossWhileABlobNodeIsDown`.
- **Cost:** The override on disks that were in fact rolled back loses what only the missing node knows.

**Retest** (independent model tester, restore). The override ends the suspension, is ignored when it is left set, and yields to evidence on a live blob node. It does not wait for a blob node that is still starting.

**Retest** (independent model tester, catalog). One of six down blob nodes serves. One of three stays suspended, and the error names it.
