# N930: a lost middle segment stalls a partition, and `RESUME INGEST` does nothing

**Found by** an independent model tester of the operator's tools. Partly fixed.

**How it showed.** The only copy of offsets 100 to 149 was deleted. The partition stayed `stalled`, the error said "between offsets 100 and 199", and no documented step got past it.

**Cause.** `ValidatedBatches` reports a gap as a fetch error, so that the writer tries the other replicas. Nothing turns it into a stop, and `RESUME INGEST` moves only stopped partitions. The error printed the end of the next batch.

**Fix.** The error has the true range and a remedy, as does the ingest guide: set `kafka_allow_compacted` until the partition has passed the gap. The reader is unchanged.

**Test.** `ValidatedBatchesTest.reportsTheRangeOfALostSegmentAndTheRemedy` and `SegmentGapTest.continuesAfterTheRemedyInTheError`.

**Cost.** While the option is set, the gaps of all partitions are skipped, including one that a stopped node could still fill.

**Open.** The state is not `stopped`, so an alert on that state misses it. `SegmentGapTest.continuesAfterResumeIngest` is expected to fail. The fix changes how a loss is detected:

1. The cursor records the gap that each replica reports. If all assigned replicas report the same one, the fetcher returns a new result, and the writer commits the earlier rows and publishes a `StoppedPartition`. In-sync replicas are not enough, because a node that is down may have the records.
2. `PositionResolver` examines the replicas again, and continues after the gap only if none has the records. It must tell a gap from a raised base offset, which the checksum omits.
3. For a replica that never returns, `RESUME INGEST PARTITION ... OFFSET` accepts a stalled partition if the offset is the end of its gap.

**Retest** (independent model tester, transactions). The remedy gave the right rows in five cases without transactions, and the changed assertions are right. With transactions it found [N1021](bug-N1021-marker-in-a-lost-segment.md).
