# N440: a power failure lost the records of an absent Kafka node

**Found by** a model developer's reading of the cost of [CH5's fix](bug-CH5-no-start-after-power-failure.md). 53112ab3 does not have it.

**How it showed.** All machines rebooted, a fourth node stayed away, and both other replicas of a partition had been rolled back during a catalog outage. They started with the short log, and the fourth node truncated to it on its return.

**Cause.** `DiskVerification` took the presence of another in-sync replica, and of three controllers, for evidence. That holds only if at most one disk was rolled back. B7's fix assumed the same when two nodes rebooted.

**Fix.** `AbsentNodes` assumes that every unverified disk may have been rolled back, and skips a node on two kinds of evidence:

- *Verified peers*, whose witness or comparison has confirmed their disks. One is needed in each possible controller majority, and one in the last writable in-sync set of each partition that the absent node has had.
- *Exclusion by every unverified node.* `ControllerExclusion` now runs on all nodes, for each silent and fenced peer, and stops the replication of partitions in both directions as well as Raft.
  Lifting it needs a later generation in the catalog, so a copy with the record and the latest generation has all that its node exchanged with that peer. Each acknowledged record of the absent node was exchanged with a present one,
  unless only absent nodes were in sync. So none of them may be in the last writable set.

| Option | Verdict |
|---|---|
| Skip a node that the metadata shows outside the in-sync sets | Unsound. It may have rejoined after the copy, in metadata that the rollback removed too |
| Skip a node whose generation has not changed | Unsound. A paused node returns without the catalog |
| Unregister a silent broker, so that it must restart | Not run. `LeaderElection` reorders replicas, which needs them registered |
| Verified peers alone | Sound, and built first. A node that had been dead for days then blocked the start after a power failure |

**Test.** `PowerFailureTest.keepsRecordsOfAnAbsentBrokerIfBothOtherReplicasWereRolledBack`: without the fix, the next offset is 0 instead of 10. It replaces `startsWithoutABrokerThatIsNoController`, which required the unsafe start.
`startsWithoutABrokerThatCrashedBeforeThePowerFailure`, `startsWithoutAnAbsentBrokerIfTheOtherControllersKeptTheirWitnesses`, `ControllerExclusionTest` and `AbsentNodesTest` cover the starts that remain.
With separate processes under Java and librdkafka producers, three of four nodes waited after two were rolled back, and served 31 s after a power failure that followed the fourth's crash by 25 s.
An excluded node received nothing during a catalog outage. Each of 25,334 records was stored once.
Without the fix, the three nodes started after that rollback, and librdkafka failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`, because the leader lacked its acknowledged batches.

**Cost.** After a power failure, Kafka waits for a node that failed with the others, or within about 12 s before them, as 53112ab3 did. No safe rule can start there, because the present disks look the same as in the test of the loss.
Any node that was paused or cut off for 8 s, not only a controller, rejoins up to 4 s later, and not during a catalog outage.

**Retest** (independent model tester, Kafka). It found the regression N511. The original double rollback was not tried again.
