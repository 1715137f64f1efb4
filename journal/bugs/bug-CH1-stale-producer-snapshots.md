# CH1: a node that returned after trimming kept the producer state of its deleted segments

**Found by** an independent model tester.

**How it showed.** After one reboot, a committed transaction was open again on the returned leader, so no later record became queryable. An idempotent producer got a fatal sequence error.

**Cause.** When the peers had trimmed past the end of its log, `LogTailRecovery` deleted the old segments but not their `.snapshot` files. Kafka loaded the last one as the state at the new start of the log.

**Fix.** `SegmentFiles.deleteSegmentsBefore` deletes the snapshots first, then the segments, for the tail copy and for `deleteTrimmedSegments`. The copy now deletes before it writes, because a crash in between left a log with a gap,
whose replay gives the same stale state. It also deletes the snapshots beyond the local end, which describe other batches than the copied ones.

**Test.** `TrimmedLogRecoveryTest`, and both cases of the tester's script.

**Cost.** As after Kafka's own full truncation, that replica does not know a producer until its next batch. A replica that already has the stale state keeps it until its disk is emptied.

**Retest** (independent model tester, Kafka). A node that was away for 40 s under fast trimming returned well. That its log had been trimmed past was not confirmed.
