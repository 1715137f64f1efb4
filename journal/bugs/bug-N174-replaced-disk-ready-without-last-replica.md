# N174: a replaced blob disk was ready while another node held a last replica

- **Found by:** a lead, which a model developer confirmed on separate processes.
- **Symptom:** A file was written to two blob nodes while the third was down. The first disk was replaced while the second node was stopped, and `/ready`
  answered 200. Replacing the second disk next, as the manual then allowed, lost the file.
- **Cause:** `CatchUp` tolerated one silent peer, which is safe only for files with three replicas. It also looked only at files for which its node is a target,
  although the lost disk may have held one of two replicas by handoff.
- **Fix:** A replaced disk waits for every member. Peers also list the files that rank it among their first six nodes, and it copies those that have one replica.
- **Test:** In `BlobRecoveryTest`: `replacedDiskWaitsForTheOnlyOtherHolderOfAnObject` and `replacedDiskCopiesTheLastReplicaOfAnObjectThatItHeldByHandoff`.
  `replacedDiskWaitsForItsPeersAlsoAfterARestart` asserted the early readiness; it now expects it after the silent node's removal.
  The handoff test first failed intermittently: it could stop a node before its disk had recorded that it had caught up. `BlobCluster` now waits for that write.
- **Cost:** A process with a replaced disk is not ready until every other blob node is started or decommissioned, though it copies and serves meanwhile.
  Intact disks and added nodes wait no longer than before. The response of `blob.list_share` has a new field, which earlier versions ignore, and up to twice the size.
- **Limit:** Readiness does not cover a replica that was handed off beyond the sixth node, or a rolled-back disk, which [counts as intact](bug-C1-empty-blob-node-is-ready.md).
  A loss there needs both disks of a file with two replicas, which is beyond the fault bounds.

**Retest** (independent model tester, operator tools). Replaced blob disks became ready with mixed versions, after an id change, after a restore and
two at once, and one waited for a stopped node until its removal.

**Later.** [blob-disk-admission.md](../design/blob-disk-admission.md) has the rule that now decides the replica count and readiness.
