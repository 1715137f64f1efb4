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
  `BatchFetcherTest.rejectsALastBatchThatWasLoweredBelowThePosition`. No resume offset selects that batch, because an earlier one has
  the same offsets, so a fix can only stall the partition.
- By reasoning, not run: a session that outlives the restart reads its last batch again if that was raised by exactly its record count.

**Failed attempts.** Both were built and run against `FakeBroker`. Each passed its expected failure, and was withheld.

- The reader refused a first batch that starts below a position at the log start offset. That stalled an intact log for good: `0:ab 2:def 5:g`,
  trimmed at 3, gives the same responses as the corrupt `0:abc 2:def 5:g`. Stripes and full buffers end within a batch, so no reader can
  separate the two with the stored position alone.
- Before it reported a truncation of the only replica, the reader asked for the end offset and refused a batch that ends beyond it. It then
  missed a real truncation whose log grew back between those fetches, which it would have to remember. It also passed a batch that was
  lowered onto another's bounds (`0:ab 2:cd 4:ef 2:gh`). A complete version changes how every such truncation is detected, and only turns
  a stop into a stall that no statement ends.

**Retest** (independent model tester, Kafka and ingest). Flips in the last batch of 42 single-replica partitions skipped or repeated nothing before
RESUME INGEST and showed only the listed limit after it, and an intact transactional partition striped over three writers saved 1.26 million rows
exactly through a writer and a broker kill.

**Later.** The trimmed batch is closed, and the lowered one stays open; see [source-positions.md](../design/source-positions.md).
That entry shows why it has no fix.
