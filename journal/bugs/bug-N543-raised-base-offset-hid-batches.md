# N543: a raised base offset in one replica hid committed batches

**Found by.** An independent model tester, as a regression of the fix of [N410](bug-N410-aborted-batches-of-a-follower.md).

**How it showed.** One bit flipped in the base offset of a segment's last batch. The table omitted the next transaction, which all replicas held, and stopped at its marker.

**Cause.** That fix trusted the unconfirmed last base offset of another replica's response, and counted every batch below it that the response lacked as compacted.

**Fix.** The fix of N410 is reverted.

**Test.** `CompactedReplicaTest.keepsATransactionalBatchBelowABaseOffsetThatAnotherReplicaHasRaised`.

**Cost.** N410 is open again.
