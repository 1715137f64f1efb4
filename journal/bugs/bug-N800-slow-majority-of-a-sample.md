# N800: with over six hosts, a slow minority sets the commit time (open)

**Found by.** An independent model tester of the fix of [N731](bug-N731-slow-minority-confirms-the-clock.md).

**How it showed.** Of nine hosts, the member, the query node and two blob nodes stepped back 40 days. 7 of 30 acknowledged rows got a commit time 40 days early, and a retention of 30 days deleted them within 25 s.
With three slow hosts, all 30 stayed. With four but a right query node, 3 commit times were wrong and no row was lost. It is no regression: 53112ab3 lost 8 of 30.

**Cause.** `PeerClocks` samples five random peers each second, and `countHostNames` stops at six. `ClusterClock.isMedianConfirmed` thus confirms a majority of the sample, not of the cluster, and `updateOffset` discards the right monotonic offset.
Here that happens in 10 of 56 samples. In a large cluster whose leader is among 10% slow hosts, the computed rate is about 0.9%.

**Fix.** None was tried yet. Before it accepts a median that is over `MIN_OFFSET` behind the confirmed time, the clock could sample all hosts.

**Test.** `PeerClocksTest.clusterClockOutvotesASlowMinorityOfNineHosts` is expected to fail. It takes 200 random samples, so it is marked as a race.
