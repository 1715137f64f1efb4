# CH5: no Kafka node became ready after a power failure

**Found by** an independent model tester.

**How it showed.** The power failed during a leader change, and two nodes waited forever although all disks were intact. So did four of five nodes whose fifth never returned.

**Cause.** A rebooted node whose log diverges from a later epoch on an in-sync peer might have been rolled back, so it waited for others to lead its partitions. Two such nodes leave no controller majority. And the verification needed every registered node.

**Fix.** `InSyncHistory` now also yields the leader epoch in which a partition was last writable. A peer's log of that epoch has every committed record up to its end, whether or not either disk was rolled back, so the node truncates its diverged tail and copies the peer's.
A later epoch alone proves nothing, because a leader also commits records of earlier epochs. The batches themselves must differ at the truncation offset, and it is never below the high watermark.
The history now includes the metadata snapshot and a partition's creation; before, a set that had never changed counted as empty and skipped the check.

That fix also let a broker be absent if three controllers and another in-sync replica were present. Those disks were unverified too, so this could lose records. [N440](bug-N440-absent-node-skipped.md) replaced the rule:
a node that was gone before the power failure is skipped, and one that failed with the others is not.

Starting only the controllers of the waiting nodes was rejected: with several partitions, the brokers would wait for each other.

**Test.** `PowerFailureTest`: `startsWithLogsThatDivergedInALeaderChange`, `startsWithoutABrokerThatCrashedBeforeThePowerFailure`, `waitsForSuchABrokerIfItIsTheOnlyOtherHolderOfRecords`. Without the fix, the first fails on the logs' content and not by a hang, because its in-sync set never changed.
With separate processes under load, four of five rebooted nodes made records queryable again after 38 s.

**Remainder.** A node that fails together with the others and stays away blocks the start ([B7](bug-B7-kafka-reboot-beside-crashed-node.md), N440). So does a power failure after two leader changes of one partition, if its followers
had no time to truncate and the last leader appended nothing. `startsWithLogsThatDivergedBeforeASecondLeaderChange` is the expected failure.

**Why no fix is safe.** Nodes 1 and 3 end in a batch A of epoch 0, node 2 has a batch B of epoch 1 at that offset, and the metadata ends in epoch 2, led by node 3. Besides the harmless history, two others leave the same disks:

1. In epoch 2, node 2 replaced B by A, and A was acknowledged. Node 2 was then rolled back.
2. In epoch 1, nodes 1 and 3 replaced A by B, and B was acknowledged. Both were then rolled back, and node 2's metadata shows epoch 2. With two replicas in sync, one rollback suffices.

Keeping B loses an acknowledged batch in the first, and keeping A in the second. Keeping both would change an acknowledged offset, which a table may already have passed. The stored high watermark is up to 5 s old, so it need not decide.

**Retest** (independent model tester, Kafka). After a cut and a reboot of two or three nodes, Kafka served within 35 s.
