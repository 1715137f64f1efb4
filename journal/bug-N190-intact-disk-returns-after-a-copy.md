# N190: `RESUME INGEST` repeats rows after Kafka ran on an older copy of its disk

**Found by.** An independent model tester, operator tools, in the fix of N171.

**How it showed.** The only Kafka node ran for 5 s on an older copy, and then on its intact disk again. `RESUME INGEST` saved 100 rows
twice.

**Cause.** The start on the copy records a truncation, which the intact disk's return does not undo.

**Fix.** Open; none was tried. Offset and epoch cannot tell the intact disk from a copy whose log has grown again, and a wrong guess would
skip records. The disk's generation might.

**Test.** `TruncatedLogTest.resumesAfterTheSavedRecordsIfTheIntactDiskReturns`, which is expected to fail.

**Cost.** None.
