# N517: the documented way out of N515 failed at another address, and was unsafe

- **Found by:** an independent model tester of the fix for [N383](bug-N383-rolled-back-machine.md).
- **How it showed:** The manual said to start an empty disk under the lost node's id. At another address that node exited, and `node decommission` needs a catalog in service. Without a spare machine there was no way out.
- **Cause:** The remedy relied on the rule that a listing is complete if all nodes answer. That also made it unsafe: an empty disk in place of a node that is only down hides the evidence of a rollback.
- **Fix:** The override of [N515](bug-N515-power-loss-with-a-down-blob-node.md) ends the suspension without any new node. The ordinary replacement or decommission follows; of three nodes, the latter still needs a new node first. The manual warns against the empty disk.
- **Not changed:** An empty disk still counts as an answer. Otherwise one replaced disk would block the restore of three nodes for good.
- **Test:** `RolledBackMachineTest.overrideEndsOnlyTheSuspensionOfItsStart`.
