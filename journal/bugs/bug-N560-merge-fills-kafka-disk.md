# N560: a daily merge filled a disk and stopped Kafka's producers

**Found by.** An independent model tester of N394's fix.

**How it showed.** A merge filled a nearly full blob disk down to 256 MiB. The only Kafka broker shared that disk, and refused every record with `KAFKA_STORAGE_ERROR`.

**Cause.** b1c18d22 left nearly full disks out of the spare space, but the merge's output still went to them.

**Fix.** That commit was undone. The later [fix of N394](bug-N394-one-full-disk-stops-daily-files.md) keeps the output off such disks.

**Test.** `DailyFilesTest.storesNoOutputOfAMigrationOnANearlyFullDisk` for the paths that a merge selects, and `MinorityFaultTest.reportsSpareBytesWhileOneOfSixDisksIsNearlyFull` for the nodes of those paths.

**Retest** (independent model tester, last fixes). After the undo, the merge waits, producers continue, and the rows are exact.
