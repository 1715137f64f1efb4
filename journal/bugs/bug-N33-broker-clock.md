# N33: a Kafka node's slow clock expires new rows

**Found by.** Independent model tester, storage, testing the fix of A4.

**How it showed.** With the Kafka node's clock 30 days behind, a table with `retention = '7d'` and no `time_column` lost 1,000 new rows within 5 s.

**Cause.** `_arrival_time` is the broker's append time, unchecked. Rejected records expire by it too.

**Fix.** Each table records how far arrival times lagged behind their commits (`ArrivalDelays`), in one group per power of two.
Retention keeps every arrival time that a commit of the last `retention` may hold. A catalog member often shares a host with
a Kafka node, so commit times come from the median clock of several hosts (`ClusterClock`).

**Rejected.** Raising the arrival time to the writer's clock would falsify it for a backlog. With a commit time for each file,
a small table would never expire, because new rows keep merging into its one file.

**Test.** `RetentionTest.keepsNewRecordsThatABrokerStampedWithASlowClock`, `ArrivalDelaysTest`, `PeerClocksTest.clusterClockOutvotesOneHostWithWrongClock`.

**Cost.** An optional field in the catalog's table image. A backlog is kept for `retention` after it is loaded, and so are all rows
that arrived after it. Each catalog member makes five calls a second. Rows that an earlier version saved are not covered.

**Retest** (independent model tester, storage). With Kafka and the catalog on a host 30 days behind and a retention of one minute, rows and rejected
records stayed for over a minute after their commit and then began to expire, and commit times were correct.
