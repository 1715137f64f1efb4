# N33: a Kafka node's slow clock expires new rows (open)

**Found by.** Independent model tester, storage, testing the fix of A4.

**How it showed.** With the Kafka node's clock 30 days behind, a table with `retention = '7d'` and no `time_column` lost 1,000 new rows within 5 s.

**Cause.** `_arrival_time` is the broker's append time, unchecked. Rejected records expire by it too.

**Fix.** None yet. Raising the arrival time to the writer's clock would falsify it for a backlog. Next to try: keep each file's commit time through
compaction, and expire by arrival only when that is also past the retention. That changes the manifest format.

**Test.** `RetentionTest.keepsNewRecordsThatABrokerStampedWithASlowClock` in `compaction`, expected to fail.

**Cost.** None.
