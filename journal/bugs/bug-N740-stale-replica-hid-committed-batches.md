# N740: a stale replica's log compaction hid committed records

**Found by** an independent model tester, as a regression of the second fix of [N410](bug-N410-aborted-batches-of-a-follower.md).

**How it showed.** In an external, compacted topic, a transaction committed 100 keys. A second one updated them and aborted while a follower was down for longer than `delete.retention.ms`.
A new table had no row for those keys, and no error, although the leader had the committed records.

**Cause.** That fix omitted a transactional batch that any replica had removed. The follower took the aborted records for committed, so its cleaner removed the committed ones.

**Fix.** The second fix of N410 is reverted: a removal on one replica proves nothing.

**Test.** `CompactedReplicaTest.keepsACommittedBatchThatAStaleReplicaHasRemoved`.

**Cost.** The revert opened N410 again. A narrower loss with the same trigger is older ([N683](bug-N683-stale-follower-skips-committed-batch.md)). A vote of three replicas now handles both.

**Retest** (independent model tester, ingest). The original case passes, and N410 showed again before the vote.
