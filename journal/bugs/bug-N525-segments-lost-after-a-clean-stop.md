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

**Limits.** A first or middle segment that is lost while Kafka runs, or after a crash, is not detected. After the shutdown of a version without the manifest, only a lost end is, by its recovery point, and stopped nodes are still skipped.

**Retest** (independent model tester, Kafka). Clean restarts, reboots and a full disk under producers and trimming gave no false report of damage. It found the regression N570. The cases of N526 and N527 pass.
