# N801: slow clocks backdate commits after a stop longer than the retention

**Found by.** An independent model tester of the fix of [N731](bug-N731-slow-minority-confirms-the-clock.md).

**How it showed.** Five hosts stopped for 65 s, with a retention of one minute. Two started first, 40 days slow, and acknowledged an `INSERT`. Their clocks were corrected, and the others started.
The row had the previous commit's time and was deleted after about 15 s, in both runs. The control kept it for the 40 s observed. Earlier versions were not run.

**Cause.** Until a majority confirms the median, `ClusterClock.instant` returns the last commit's time. That is a lower bound, but retention takes it as the true time.

**Fix.** Until a majority of the hosts has answered, the leader refuses the commits whose retention depends on their time (`CommitTimeCheck`): rejected records, and rows that expire by arrival time, of a table with `retention`.
Clients retry. Two cases would have refused them for good, so they confirm the clock now: names that resolve to one host count once, and if the first majority disagrees, the latest median that the missing hosts could cause counts.
With real processes, the `INSERT` beside two of five hosts now fails with `58030`. With a third host it succeeds, and its row stays.

**Rejected.** A mark on unconfirmed commits would be a new stored format. Refusing only while the clock is behind the last commit would miss a stop that is longer than the clock's error.

**Test.** `CommitTimeCheckTest`, `PeerClocksTest.clusterClockIsUnconfirmedAfterARestartUntilAMajorityAnswers`, `clusterClockIsConfirmedWhenHostsHaveSeveralNames`.
The first version of the second test checked the commit's age, and there is no such commit now. `clusterClockIsNotBehindTheLastCommitWhileSlowHostsAreAMinority` now expects the right time from three of five hosts, not the last commit's.

**Cost.** If a member starts while at least half of the registered hosts are down, such tables accept no rows under its leadership until more hosts start or are decommissioned. Hosts that are gone for good count too.
One fast clock in the first majority can set the commit times until more hosts answer, which delays retention.

**Not covered.** Rows of a table that gets its `retention` later can still carry the last commit's time. For a restored catalog, see [N945](bug-N945-slow-clocks-after-a-restore.md).
