# N981: one stale replica of four added aborted rows while another was unreadable

**Found by** an independent model tester of the fix for [N942](bug-N942-vote-of-four-or-five-replicas.md), on four real brokers.

**How it showed.** An intact broker was killed, and was still in sync. The table had the 40 aborted rows of the stale one, without an error.

**Cause.** Two against one is no majority of four, so the vote was abandoned and ignored, as in [N980](bug-N980-tombstone-ends-replica-vote.md).

**Fix.** After a vote is abandoned, the majority of the replicas that responded decides.

**Cost.** Two stale replicas of five outvote the intact one while the two others are unreadable.

**Test.** `ReplicaVoteTest.appliesTheRecordedVotesAfterAbandonment`.
