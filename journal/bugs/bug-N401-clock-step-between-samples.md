# N401: a backward clock step made retention delete new rows

**Found by.** An independent model tester.

**How it showed.** The wall clock of the catalog leader's machine stepped back 40 days. Of 18 rows that were inserted through it within a second, a retention of 30 days removed 12.

**Cause.** `ClusterClock` added an offset, sampled once a second, to the local wall clock. Until the next sample, and whenever no peer answered, it followed the step.
The arrival time came from the same clock, so no arrival delay was recorded. The correction of a fast clock had the same effect.

**Fix.** A sample also relates the median to the monotonic clock, and that part stays while no peer answers. The later of the two results counts, because the
monotonic clock stops while a machine is suspended, and a late commit time only delays retention.

**Elsewhere.** Commit times are the only use of this clock. `PeerTime` stores the peers' time itself, not an offset. Checkpoints of Kafka records get the same commit times, so the fix covers them.
`TrimLock` expires by wall clocks. With 5 minutes of skew, a concurrent trim can stop a new table, which names the deleted offsets, as in [LS13](bug-LS13-trim-ignores-new-table.md); that was read, not run.

**Not covered.** A member that starts with a wrong clock has no other time until a peer first answers. Refusing a commit time below the previous one was rejected: one fast clock would then set all later ones.

**Test.** `PeerClocksTest.clusterClockIgnoresABackwardStepBetweenSamplesAndWhileNoPeerAnswers`, `clusterClockIgnoresTheCorrectionOfAFastLocalClock`.

**Cost.** None.

**Retest** (independent model tester, sources). The original case passes. No new case was tried.
