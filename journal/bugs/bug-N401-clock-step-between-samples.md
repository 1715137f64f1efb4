# N401: a backward clock step made retention delete new rows

**Found by.** An independent model tester.

**How it showed.** The wall clock of the catalog leader's machine stepped back 40 days. Of 18 rows that were inserted through it within a second, a retention of 30 days removed 12.

**Cause.** `ClusterClock` added an offset, sampled once a second, to the local wall clock. Until the next sample, and whenever no peer answered, it followed the step.
The arrival time came from the same clock, so no arrival delay was recorded. The correction of a fast clock had the same effect.

**Fix.** A sample also relates the median to the monotonic clock, and that part stays while no peer answers. The later of the two results counts, because the
monotonic clock stops while a machine is suspended, and a late commit time only delays retention.

**Elsewhere.** Commit times are the only use of this clock. `PeerTime` stores the peers' time itself, not an offset. Checkpoints of Kafka records get the same commit times, so the fix covers them.
`TrimLock` expires by wall clocks. With 5 minutes of skew, a concurrent trim can stop a new table, which names the deleted offsets, as in [LS13](bug-LS13-trim-ignores-new-table.md); that was read, not run.

**A wrong clock at the start.** A restarted member committed before its first sample, which waited for its client's replica of the node list. With the only member and the query node 40 days slow, retention removed 12 of 16 acknowledged rows.
The clock now reads the nodes from the member's own state, and samples them before a reading until another host has answered. If none answers, the time is at least that of the latest commit.
That bound ends with the first answer, because one fast clock would otherwise set all later times. If no other host runs, the error is at most the time since that commit; as in a cluster of one host, no better clock exists.

**Test.** `PeerClocksTest.clusterClockIgnoresABackwardStepBetweenSamplesAndWhileNoPeerAnswers`, `clusterClockIgnoresTheCorrectionOfAFastLocalClock`, `clusterClockSamplesAnotherHostBeforeItsFirstReading`, `clusterClockIsNotBehindTheLastCommitUntilAnotherHostAnswers`.

**Cost.** Until another host has answered, the first log entry after a change of the nodes can wait up to 4 s for silent ones.

**Retest** (independent model tester, sources). The original case passes. A retest of the wrong clock at the start found [N731](bug-N731-slow-minority-confirms-the-clock.md), since whose fix one answer no longer ends the bound.

**Retest** (independent model tester, catalog). Another start order still lost rows (N731).
