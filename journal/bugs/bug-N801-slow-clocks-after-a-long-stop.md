# N801: slow clocks backdate commits after a stop longer than the retention

**State.** Fixed where the clocks are slow by more than the stop lasted. Otherwise open.

**Found by.** An independent model tester of the fix of [N731](bug-N731-slow-minority-confirms-the-clock.md).

**How it showed.** Five hosts stopped for 65 s, with a retention of one minute. Two started first, 40 days slow, and acknowledged an `INSERT`. Their clocks were corrected, and the others started.
The row had the previous commit's time and was deleted after about 15 s, in both runs. The control kept it for the 40 s observed. Earlier versions were not run.

**Cause.** Until a majority confirms the median, `ClusterClock.instant` returns the last commit's time. That is a lower bound, but retention takes it as the true time.

**Fix.** While its time is behind the last commit and no majority of the hosts has answered, the leader refuses the commits whose retention depends on their time (`CommitTimeCheck`): rejected records, and rows that expire by arrival time, of a table with `retention`.
Clients retry. Two cases would have refused them for good, so they confirm the clock now: names that resolve to one host count once, and if the first majority disagrees, the latest median that the missing hosts could cause counts.
With real processes, the `INSERT` beside two of five hosts now fails with `58030`. With a third host it succeeds, and its row stays.

**Rejected.** A mark on unconfirmed commits would be a new stored format. Refusing until a majority has answered, whatever the clocks say (0e93e913), stopped ingest with right clocks: [N960 and N961](bug-N960-ingest-waits-for-gone-hosts.md).

**Test.** `CommitTimeCheckTest`, `PeerClocksTest.clusterClockIsUnconfirmedAfterARestartUntilAMajorityAnswers`, `clusterClockIsConfirmedWhenHostsHaveSeveralNames`.
The first version of the second test checked the commit's age, and there is no such commit now. `clusterClockIsNotBehindTheLastCommitWhileSlowHostsAreAMinority` now expects the right time from three of five hosts, not the last commit's.

**Cost.** After a commit by a fast clock, a member that starts without a majority of the registered hosts refuses those rows until one answers.
One fast clock in the first majority can set the commit times until more hosts answer, which delays retention.

**Open.** Clocks that are slow by less than the stop lasted, such as ones that stood still, show no error to the hosts that run. That needs the mark on commits.
`PeerClocksTest.clusterClockDoesNotBackdateACommitAfterAStopLongerThanItsError` is expected to fail.
Rows of a table that gets its `retention` later can still carry the last commit's time. For a restored catalog, see [N945](bug-N945-slow-clocks-after-a-restore.md).
