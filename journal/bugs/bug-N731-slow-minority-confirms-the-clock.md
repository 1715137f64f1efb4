# N731: a second slow host confirmed a slow clock, and retention deleted new rows

**Found by.** An independent model tester of the fix of [N401](bug-N401-clock-step-between-samples.md).

**How it showed.** The only member and the query node started 40 days slow, before three blob nodes with right clocks. Retention removed 10 of 12 acknowledged rows.

**Cause.** `ClusterClock` trusted its median from the first answer of any other host. That ended the bound of the latest commit and the sampling at changes of the nodes.

**Fix.** A median is confirmed only if the silent and down hosts, up to a sample's size, could not raise it. Until then, both precautions stay, and they return when the number of hosts grows.
A majority of answers would not do: two slow clocks and a right one are a majority of five. By the same mistake, a later sample of only slow hosts replaced a right time; the last confirmed time now stays as a lower bound.

**Test.** `PeerClocksTest.clusterClockIsNotBehindTheLastCommitWhileSlowHostsAreAMinority`, `clusterClockKeepsTheMajorityTimeWhileOnlySlowHostsAnswer`, `clusterClockSamplesNewHostsBeforeTheNextReading`.
`clusterClockIgnoresAFastLastCommitWhileAMinorityIsDown` guards against a bound that never ends.

**Cost.** Until the confirmation, the first log entry after a change of the nodes can wait up to 4 s, and a commit time from a fast clock stays the lower bound, which delays retention.
Hosts are counted by name, so aliases can delay the confirmation. While most of the running hosts are slow after a restart, the error is still up to the time since the latest commit; no better clock exists then.

**Retest** (independent model tester, clock). The reproduction keeps 12 of 12 rows. Paused, cut, slow, fast, joining and leaving hosts caused no loss and no error, and the slowest `INSERT` took 3.8 s.
The fix is incomplete with over six hosts ([N800](bug-N800-slow-majority-of-a-sample.md)) and after a stop longer than the retention ([N801](bug-N801-slow-clocks-after-a-long-stop.md)).
