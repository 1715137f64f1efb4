# N191: a silent follower slowed the reading of a compacted topic

**Found by.** An independent model tester, retest of the ingest fixes.

**How it showed.** While the writer's packets to one of two followers were dropped, a backlog took 135 s instead of 2 s.

**Cause.** A second replica confirms each response that has a gap. Every confirmation began at the first follower, and waited
for its connection timeout.

**Fix.** A confirmation begins at the follower that gave the last one. The backlog takes 7 s.

**Test.** `BatchFetcherTest.confirmsLaterGapsWithTheFollowerThatAnswered`.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). With one silent follower a compacted backlog took 11 s with three replicas; with two it was
incomplete after 70 s.

**Remainder.** If the only follower was silent, each response waited for the timeout. A follower whose connection attempt has failed is now skipped while the next attempts run in the
background. One that was not tried for 5 s is awaited again, because a single corrupt header, long after an outage, would otherwise be accepted unconfirmed.
Test: `BatchFetcherTest.fetchesLaterGapsWithoutWaitingForTheOnlyFollowerAgain`. Cost: until a returning follower has connected, headers are checked as for a single replica.

**Retest** (independent model tester, ingest). With the only follower paused, 30,002 rows arrived in 5 s.
