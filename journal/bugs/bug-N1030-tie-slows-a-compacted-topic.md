# N1030: a tie among the readable replicas slowed a healthy compacted topic

**Found by.** An independent model tester of the fix of [N980](bug-N980-tombstone-ends-replica-vote.md), which caused it. No release has it.

**How it showed.** The writer could not reach one of five in-sync replicas, and two of the others had cleaned a range. The table advanced by about three offsets a second.

**Cause.** An abandoned vote accepted a tie only for the first batch of a response, so each later gap repeated all rounds.

**Fix.** A later batch waits for another vote only if a recorded response ends before it. Otherwise that vote would have the same voters.

**Test.** `ReplicaVoteTest.appliesTheRecordedVotesAfterAbandonment`, the case "a tie does not end the response".

**Cost.** After a vote is abandoned, an unreadable replica is not asked again for the rest of that response.
