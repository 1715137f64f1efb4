# E8: a hung disk on a query node blocks statements on all nodes

**Found by.** Independent model tester, history check.

**How it showed.** With an evicting cache, lookups and scans on healthy nodes waited for their timeout.

**Cause.** Scan threads wrote evicted blocks themselves, and a stage with one task had no median to be hedged by. Any thread that logged to the disk
would have blocked too.

**Fix.** Cache files and the log go through `DiskTimeout`: a caller waits 5 s (the log 2 s), and the disk is skipped until the overdue call returns.
The only task of a stage is hedged after 10 s.

**Test.** `DiskTierTest`, `TaskGroupTest.hedgesTheOnlyTaskOfAStage`.

**Cost.** A thread hand-off for each cache file and log line. Log lines are dropped while the disk hangs, and a cache file that could not be read in
time is fetched again. A single task that runs over 10 s may run twice.
