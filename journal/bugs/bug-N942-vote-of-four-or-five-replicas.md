# N942: a stale minority of four or five replicas decided what was read

**Found by** a model developer, with the generated test for [N810](bug-N810-vote-on-record-counts.md). It was not reproduced on real brokers.

**How it showed.** Two stale replicas of five hid a committed batch. One stale replica of four added aborted records.

**Cause.** Two responses with the same gap needed no third. And a tie of two against two had no result, so the vote was abandoned.

**Fix.** Once two replicas have responded, a response's first batch and each batch after a gap is accepted only if the responses of a majority reach it. A tie reads the batch, because half of the replicas include an intact one.

**Cost.** With four or five replicas, a gap or an unexpected header needs three responses instead of two.

**Test.** `ReplicaVoteTest.returnsTheBatchesThatAMajorityAccepts`, and `StaleReplicaTest`, seeds 2967 and 4270.
