# N683: a stale follower's response skips a committed batch

**State.** Fixed for one stale replica among three readable ones, except as noted under "What remains".

**Found by** a model developer, in a test for [N740](bug-N740-stale-replica-hid-committed-batches.md). Three real brokers show it if transactions that survive precede and follow the committed one: a table had 100 aborted rows and none of the 100 committed ones.

**How it showed.** The trigger is that of N740, and an earlier batch is in the same response. The leader has `0:a 1:C 3:commit`, and the stale follower `0:a 3:commit 4:X`. The committed batch C is not read.

**Cause.** `HeaderConfirmation.countConfirmedHeaders` accepts each batch that two replicas have, even if one has another batch before it. It assumes that log compaction removes only what may be omitted.

**Failed attempt.** Ending the confirmed batches before the other replica's additional one keeps C. It also saves the aborted batch of a stale leader, which is now skipped
(`skipsATransactionalBatchBeforeAGapThatTheFollowerHasRemoved` failed), so it widens [N410](bug-N410-aborted-batches-of-a-follower.md). In both cases the leader has a transactional batch before a gap, and the follower lacks it.

**Fix.** `ReplicaVote` compares the responses of three or more in-sync replicas, after the headers are confirmed.

- A response may pass over another replica's batch, or have a rewritten one, only if a majority lacks each of the omitted records ([N810](bug-N810-vote-on-record-counts.md)). Otherwise another replica serves the batch. This holds for batches outside transactions too.
- A transactional batch before a gap is read if at least half have it, and omitted if a majority has removed or aborted it. One stale or corrupt replica has one vote, so it decides neither.
- If three responses of one replica get no majority, the position is read again, and only the recorded votes count ([N980](bug-N980-tombstone-ends-replica-vote.md)). An unreadable replica therefore stalls nothing.

**Cost.** A compacted range is fetched from up to three replicas, and up to four times while an in-sync replica is unreadable. A log without gaps or rewritten batches needs no further fetch.
Two stale replicas of three outvote the intact one, even if it leads. Its committed batch is then always omitted; without the vote, it was read if it began a response.

**What remains.** Fewer than three readable replicas, and a stale majority.

**Why a stale majority has no complete fix.** The leader has `0:a 1:C 3:commit 8:T 9:commit`, and both followers `0:a 3:commit 4:X 8:T 9:commit`. Two histories leave these headers:

- C committed. X updated its keys and aborted, and both followers missed that marker. C must be read, and X omitted.
- C aborted at offset 2, and only the leader missed that marker. X committed, and the leader's cleaner has removed it as superseded. C must be omitted.

Only a later record with the key of X tells them apart. It can be anywhere up to the end of the log, so the writer would need an index of all keys.

Stopping on a conflict is no fix either. A batch that only some replicas have occurs without any fault, and a stop there was [N544](bug-N544-superseded-batch-taken-for-aborted.md).
A stop where each side has a record that the other lacks would stop partitions with one stale replica, which are now exact. It would also miss the loss whenever X is beyond the response that lacks C.

**Not tried.** A response could be forbidden to pass over a batch that any replica proves committed, by having no transaction or no gap before its commit marker.
That keeps only batches that the stale replicas removed whole, and only if the intact replica is among the first two that are asked. The aborted rows and the loss in partly compacted batches would stay.

**Test.** `CompactedReplicaTest.keepsACommittedBatchThatAStaleFollowerLacksWithinAResponse`, the generated `readsCurrentBatchesAndNoAbortedOneDespiteOneFaultyReplica`, and `ReplicaVoteTest`.
`keepsACommittedBatchThatTwoStaleFollowersHaveRemoved` is expected to fail.

**Retest** (independent model tester, replica vote). One to five replicas at different stages of compaction, a paused follower and restarts gave no loss, aborted row or lasting stall without a stale replica. Backlogs took two to four times as long, in single runs, and false `stalled` reports were more frequent. A stale last replica lost records ([N810](bug-N810-vote-on-record-counts.md)).
