# N191: a silent follower slowed the reading of a compacted topic

**Found by.** An independent model tester, retest of the ingest fixes.

**How it showed.** While the writer's packets to one of two followers were dropped, a backlog took 135 s instead of 2 s.

**Cause.** A second replica confirms each response that has a gap. Every confirmation began at the first follower, and waited
for its connection timeout.

**Fix.** A confirmation begins at the follower that gave the last one. The backlog takes 7 s.

**Test.** `BatchFetcherTest.confirmsLaterGapsWithTheFollowerThatAnswered`.

**Cost.** None.

**Limit.** If the only follower is silent, each such response still waits for the timeout. Omitting the wait would accept
unconfirmed headers while a follower is merely slow to connect.

**Expected to fail.** `BatchFetcherTest.fetchesLaterGapsWithoutWaitingForTheOnlyFollowerAgain`. Its follower refuses connections,
so that the test detects the repeated wait without measuring time.

**Retest** (independent model tester, Kafka and ingest). With one silent follower a compacted backlog took 11 s with three replicas; with two it was
incomplete after 70 s, which is the stated limit.
