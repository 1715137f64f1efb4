# N517: the documented way out of N515 failed at another address, and was unsafe

- **Found by:** an independent model tester of the fix for [N383](bug-N383-rolled-back-machine.md).
- **How it showed:** The manual said to start an empty disk under the lost node's id. At another address that node exited, and `node decommission` needs a catalog in service. Without a spare machine there was no way out.
- **Cause:** The remedy relied on the rule that a listing is complete if all nodes answer. That also made it unsafe: an empty disk in place of a node that is only down hides the evidence of a rollback.
- **Fix:** The override of [N515](bug-N515-power-loss-with-a-down-blob-node.md) ends the suspension without any new node. The ordinary replacement or decommission follows; of three nodes, the latter still needs a new node first. The manual warns against the empty disk.
- **Remainder:** The empty disk still counted as an answer. On separate processes, N383's steps with an unmounted disk in place of the paused node served the table without its acknowledged row. Four added nodes outvoted a down one in the same way.
- **Its fix:** A suspension records the registered disk ids, and the listing [counts neither a replaced disk nor an added node as evidence](../design/power-loss-or-rollback.md#empty-disks-and-added-nodes). The error names the node.
  The earlier objection, that a replaced disk would block a restore for good, overlooked `--backup`.
- **Test:** `PowerLossListingTest`, and in `RolledBackMachineTest` `comparesWithTheBlobDisksFromBeforeTheFirstReboot` and `overrideEndsOnlyTheSuspensionOfItsStart`.
- **Cost:** A power loss that empties one of three blob disks needs `catalog.trust_local_state`, like one that destroys the machine, and a restore in that state needs `--backup`. The suspension has one more field.

**Retest** (independent model tester, catalog). The original case is refused, and power losses after replacements, additions and decommissions recover. A plain restore still lost the row (N730).
