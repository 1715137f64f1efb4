# N800: with over six hosts, a slow minority sets the commit time

**Found by.** An independent model tester of the fix of [N731](bug-N731-slow-minority-confirms-the-clock.md).

**How it showed.** Of nine hosts, the member, the query node and two blob nodes stepped back 40 days. 7 of 30 acknowledged rows got a commit time 40 days early, and a retention of 30 days deleted them within 25 s.
With three slow hosts, all 30 stayed. With four but a right query node, 3 commit times were wrong and no row was lost. It is no regression: 53112ab3 lost 8 of 30.

**Cause.** `PeerClocks` samples five random peers each second, and `countHostNames` stops at six. `ClusterClock.isMedianConfirmed` thus confirms a majority of the sample, not of the cluster, and `updateOffset` discards the right monotonic offset.
Here that happens in 10 of 56 samples. In a large cluster whose leader is among 10% slow hosts, the computed rate is about 0.9%.

**Fix.** A sample is judged against the number of all hosts, so a small one cannot set the clock back. If it is too small for a majority and differs from the confirmed time by 5 s,
or if no time is confirmed yet, the background thread samples all hosts. With real processes, 8 commit times were 40 days early before the fix and none after it.

**Rejected.** Concurrent name lookups on virtual threads: a slow resolver could block their carrier threads.

**Test.** `PeerClocksTest.clusterClockOutvotesASlowMinorityOfNineHosts`, `confirmedClusterClockIsNeverBehindInGeneratedClusters`, `clusterClockCallsFivePeersWhileTheyAgreeWithTheConfirmedTime`.

**Cost.** While clocks disagree or no time is confirmed, each member calls every running host up to once a second. No log entry waits for those calls.

**Retest** (independent model tester, clocks). Seven hosts, three of them 40 days slow, with kills and two catalog restarts: no commit was early, and all 60 rows stayed. Twelve or more hosts were not run.
