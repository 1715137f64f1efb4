# N801: slow clocks backdate commits after a stop longer than the retention (open)

**Found by.** An independent model tester of the fix of [N731](bug-N731-slow-minority-confirms-the-clock.md).

**How it showed.** Five hosts stopped for 65 s, with a retention of one minute. Two started first, 40 days slow, and acknowledged an `INSERT`. Their clocks were corrected, and the others started.
The row had the previous commit's time and was deleted after about 15 s, in both runs. The control kept it for the 40 s observed. Earlier versions were not run.

**Cause.** Until a majority confirms the median, `ClusterClock.instant` returns the last commit's time. That is a lower bound, but retention takes it as the true time.

**Fix.** None was tried yet. No running host knows the right time, so unconfirmed commits would need a mark, and their retention would count from the next confirmed commit.

**Test.** `PeerClocksTest.clusterClockDoesNotBackdateACommitAfterAStopLongerThanTheRetention` is expected to fail. It checks the commit's age by the clock alone; a fix that marks commits must move that assertion to retention.
