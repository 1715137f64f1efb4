# C27: one disk counts as two replicas, or three disks as one node

**Found by.** Independent model tester, operator tools.

**How it showed.** After a restart under another id, files had one copy. Three nodes with one `node.id` took turns as its owner.

**Cause.** Clients counted the ids that they had called, and the newest heartbeat owned an id.

**Fix.** Responses to writes, checks and listings name their node. A blob node registers its disk id. `NodeRules.mayUpdate` moves
an id to another address only after its node is down, and a blob id only with its disk; a refused process exits and names
`node.id`. A renamed disk deregisters its previous id.

**Test.** `BlobRecoveryTest.countsRenamedNodeOnce`, `NodeRulesTest`, `BlobOperationsTest`.

**Cost.** A crashed node that returns on another address waits for `catalog.node_timeout`. An empty disk at a new address needs a
new id.

**Note.** When two of three blob nodes are refused, the cluster has one blob node and so one replica. The first reproduction
expects three copies and still reports the bug; it has to accept the refusal.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of C27.

**Later.** [blob-disk-admission.md](../design/blob-disk-admission.md) has the rule that now decides the replica count and readiness.
