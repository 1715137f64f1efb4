# N1030: a tie among the readable replicas slowed a healthy compacted topic

**Found by.** An independent model tester of the fix of [N980](bug-N980-tombstone-ends-replica-vote.md), which caused it. No release has it.

**How it showed.** The writer could not reach one of five in-sync replicas, and two of the others had cleaned a range. The table advanced by about three offsets a second.

**Cause.** An abandoned vote accepted a tie only for the first batch of a response, so each later gap repeated all rounds.

**Fix.** A later batch waits for another vote only if a recorded response ends before it. Otherwise that vote would have the same voters.

**Test.** `ReplicaVoteTest.appliesTheRecordedVotesAfterAbandonment`, the case "a tie does not end the response".

**Cost.** After a vote is abandoned, an unreadable replica is not asked again for the rest of that response.

**Retest** (independent model tester, replica vote). The reproduction takes 2 to 3 s, and ten variants with four or five replicas completed. With one stale replica of five, a random run was exact.
With two stale and a third unreachable, 4 of 150 partitions lost 7 rows and had 2 wrong ones. That is N410 and N683; whether this fix makes it more frequent was not compared.
