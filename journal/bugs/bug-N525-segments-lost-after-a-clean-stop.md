# N525: a replica that lost segments after a clean stop leads, and the others truncate to it

**Found by** a model developer, by reading, and reproduced by an independent model tester. It is a remainder of N423.

**How it showed.** Three Kafka nodes got SIGTERM and their machines rebooted. The last segment of a partition was deleted on the node that stopped last. It led, and 40 of 400 acknowledged records
were gone from all three replicas, without an error. After the deletion of a middle segment, the node was in sync with a gap. It did not lead in that run, so no row was missing.

**Cause.** A clean-shutdown file vouched for whatever segments were present. The witness has only the log ends, and a reboot erases it.

**Fix.** After a clean shutdown, `SegmentManifest` stores each segment's size in `log/segment-sizes.v1`, until the next run begins. A disk with a missing or shorter segment counts as behind:

- A lost end is copied by `DiskVerification`, which then skips no stopped or excluded node. That also applies to a lost directory, which was compared without them.
- After a gap the node rejoins as an outdated disk. Only once others lead its partitions does it cut the log at the gap, and fetch the rest again. A log with one replica is never cut.

Kafka's recovery points would show only a lost end. Offsets alone cannot show a gap in a compacted log, or tell a lost first segment from a trimmed one.

**Test.** `LostSegmentTest`. The tests that imitate a crash by deleting Kafka's clean-shutdown file now delete the manifest too.

**Cost.** One file per shutdown, and one `stat` per segment at a shutdown and a start. A damaged node recovers all its logs. Two nodes with gaps can wait for each other until `kafka.accept_data_loss`.

**Limit.** After the shutdown of a version without the manifest, only a lost end is detected, by its recovery point, and stopped nodes are still skipped.

**Retest** (independent model tester, Kafka). Clean restarts, reboots and a full disk under producers and trimming gave no false report of damage. It found the regression N570. The cases of N526 and N527 pass.

## After a crash, and while Kafka runs

**Cause.** Only a clean shutdown recorded the segments.

**Fix.** Each log's directory has a checksummed list of its closed segments (`ClosedSegments`). `RecordedLogSegments` deletes it durably before Kafka removes or replaces a segment, and writes it again from memory within about 100 ms.
A difference is therefore damage at any moment, and a file that vanishes while it is open is found at the next start. The list's name ends in `.deleted`, so every Kafka, also that of an earlier version, removes it before its recovery changes a segment.
A start first tries to [copy the segment](bug-N570-gap-deletes-the-only-copies.md).

| Option | Verdict |
|---|---|
| Record the sizes periodically, without the hook | A crash after a trim would report damage on all replicas, and stop ingest |
| Compare the first segment with the start offset | Its checkpoints trail the trim in the same way |
| Rewrite the list before each removal | Two syncs for each trimmed segment under the log's lock, and impossible on a full disk |

**A false report, found by reading.** A verification could shorten a segment while `segment-sizes.v1` existed, so a restart during it reported damage. A start now replaces that file by its result, `lost-segments.v1`, before any repair.

**Test.** `SegmentManifestTest`, `LostSegmentTest.copiesAFirstAndAMiddleSegmentAfterACrash`.

**Cost.** Two syncs under the log's lock after each roll or trim, and one before a trim.

**Open.** A log has no list for about 100 ms after a trim, a truncation or a compaction, and from Kafka's loading of it until the broker serves. The list lacks a segment for as long after its roll. A segment that vanishes after a crash in those moments is not detected:
`SegmentManifestTest.findsASegmentThatVanishesAfterACrashDuringTrimming` is expected to fail.

**Retest** (independent model tester, Kafka). Nine faults during segment rolls, trimming and log compaction, after an upgrade from 53112ab3, lost none of 14,879 records and gave no false report. No segment was deleted after a crash.

**Retest** (independent model tester, operator's tools). Segments were deleted or truncated after two crashes, and the replicas ended identical.
