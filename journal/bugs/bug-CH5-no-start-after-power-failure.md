# CH5: no Kafka node became ready after a power failure

**Found by** an independent model tester.

**How it showed.** The power failed during a leader change, and two nodes waited forever although all disks were intact. So did four of five nodes whose fifth never returned.

**Cause.** A rebooted node whose log diverges from a later epoch on an in-sync peer might have been rolled back, so it waited for others to lead its partitions. Two such nodes leave no controller majority. And the verification needed every registered node.

**Fix.** `InSyncHistory` now also yields the leader epoch in which a partition was last writable. A peer's log of that epoch has every committed record up to its end, whether or not either disk was rolled back, so the node truncates its diverged tail and copies the peer's.
A later epoch alone proves nothing, because a leader also commits records of earlier epochs. The batches themselves must differ at the truncation offset, and it is never below the high watermark.
The history now includes the metadata snapshot and a partition's creation; before, a set that had never changed counted as empty and skipped the check.

Three controllers together have the true in-sync sets. A further broker may therefore be absent, unless it was the only other member of the set of one of the node's partitions.

Starting only the controllers of the waiting nodes was rejected: with several partitions, the brokers would wait for each other.

**Test.** `PowerFailureTest`: `startsWithLogsThatDivergedInALeaderChange`, `startsWithoutABrokerThatIsNoController`, `waitsForSuchABrokerIfItIsTheOnlyOtherHolderOfRecords`. Without the fix, the first fails on the logs' content and not by a hang, because its in-sync set never changed.
With separate processes under load, four of five rebooted nodes made records queryable again after 38 s.

**Cost.** If such a broker is absent and both other replicas of a partition were rolled back unnoticed, its last records are lost; that is a fault on all three replicas.

**Remainder.** A controller that fails together with the others and stays away still blocks the start, which is the rest of Kafka's B7. By reasoning, so does a power failure after two leader changes of one partition, if its followers had no time to truncate and the last leader appended nothing: the same disks result from a rollback.

**Retest** (independent model tester, Kafka). After a cut and a reboot of two or three nodes, Kafka served within 35 s.
