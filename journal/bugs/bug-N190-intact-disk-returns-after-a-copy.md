# N190: `RESUME INGEST` repeats rows after Kafka ran on an older copy of its disk

**Found by.** An independent model tester, operator tools, in the fix of N171.

**How it showed.** The only Kafka node ran for 5 s on an older copy, and then on its intact disk again. `RESUME INGEST` saved 100 rows
twice.

**Cause.** The start on the copy records a truncation, which the intact disk's return does not undo.

**Fix.** Open. In an attempt, a node that starts on an outdated disk removed the stop if its log has the committed offset in the committed
epoch. The test below passed. But when the copy had grown past the position and was itself rolled back, `RESUME INGEST` continued at
offset 10 instead of 5, past five unsaved records. The copy reuses the intact disk's offsets and epochs, so the attempt trades duplicates
for a silent loss, and was withheld. Telling the disks apart needs their generation in the stored stop, a change of format and recovery.

**Test.** `TruncatedLogTest.resumesAfterTheSavedRecordsIfTheIntactDiskReturns`, which is expected to fail.

**Cost.** None.

**Later.** Closed by [source-positions.md](../design/source-positions.md).
