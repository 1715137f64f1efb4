# N149: a corrupt base offset of the last batch skipped or repeated records after a broker restart

**Found by.** An independent model tester, in the fix of [N35](bug-N35-corrupt-batch-header.md).

**How it showed.** On an external Kafka's only replica, one bit of the last batch's base offset flipped and the broker restarted.
The next writer skipped up to eight records, or saved one twice, without an error.

**Cause.** The broker appends after the corrupt header, and a session's first batch was checked only against what follows it.

**Fix.** Without a second replica, a session also fetches the batch before its first (`HeaderProbe.BatchStart`). An overlap stalls
the partition, and so does a gap unless the table has `kafka_allow_compacted`.

**Test.** `BatchFetcherTest.rejectsACorruptBaseOffsetAfterWhichTheOnlyReplicaAppended` and `acceptsTheIntactFirstBatchOfTheOnlyReplica`.

**Cost.** With one readable replica, two more fetches of up to 300 ms at the start of a session or stripe.

**Still open.**

- If the preceding batch is trimmed, the responses equal those of an intact log that was trimmed within a batch. A stored position
  would have to record the bounds of its batch; that format change was not attempted. Expected failure:
  `BatchFetcherTest.rejectsSuchABaseOffsetIfThePrecedingBatchIsTrimmed`.
- If the lowered batch ends below the position, the broker's log does too. The partition stops as truncated, and `RESUME INGEST`
  continues after that batch, without its unsaved records. Expected failure:
  `BatchFetcherTest.rejectsALastBatchThatWasLoweredBelowThePosition`. No fix was tried. No resume offset selects that batch, because
  an earlier one has the same offsets, so a fix can only stall the partition. It would fetch below the log end before it reports a
  truncation. That delays every real truncation, and one that it mistakes for corruption could never be resumed.
- By reasoning, not run: a session that outlives the restart reads its last batch again if that was raised by exactly its record count.

**Retest** (independent model tester, Kafka and ingest). Flips in the last batch of 42 single-replica partitions skipped or repeated nothing before
RESUME INGEST and showed only the listed limit after it, and an intact transactional partition striped over three writers saved 1.26 million rows
exactly through a writer and a broker kill.
