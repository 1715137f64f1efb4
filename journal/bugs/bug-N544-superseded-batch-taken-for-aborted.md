# N544: a compacted topic with transactions stopped as "transaction index is corrupt"

**Found by.** An independent model tester, as a regression of the fix of [N410](bug-N410-aborted-batches-of-a-follower.md).

**How it showed.** Without any fault, partitions stopped when one replica's log cleaner had removed a committed batch that another replica still had.

**Cause.** That fix made such a batch invisible. The writer takes an invisible batch for an aborted one, and the commit marker contradicted that.

**Fix.** The fix of N410 is reverted.

**Test.** `CompactedReplicaTest.keepsACommittedBatchThatAnotherReplicaHasRemoved`.

**Cost.** N410 is open again. It needs a replica that was down for longer than `delete.retention.ms`.

**Retest** (independent model tester, sources). The revert is complete, and the cases of N543 and N544 pass.
