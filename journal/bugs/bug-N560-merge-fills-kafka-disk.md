# N560: a daily merge filled a disk and stopped Kafka's producers

**Found by.** An independent model tester of N394's fix.

**How it showed.** A merge filled a nearly full blob disk down to 256 MiB. The only Kafka broker shared that disk, and refused every record with `KAFKA_STORAGE_ERROR`.

**Cause.** b1c18d22 left nearly full disks out of the spare space, but the merge's output still went to them.

**Fix.** That commit is undone, so N394 is open again. A later fix must keep a merge's output out of each node's reserve of 15%.

**Test.** None of its own. The tester ran the case on the earlier code, where the merge waits and producers continue.

**Retest** (independent model tester, last fixes). The merge waits, producers continue, and the rows are exact.
