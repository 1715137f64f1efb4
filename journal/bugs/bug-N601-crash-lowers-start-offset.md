# N601: a Kafka crash undid a deletion, and stopped a partition as truncated

**Found by** an independent model tester, in a recorded history.

**How it showed.** After `DeleteRecords`, a table's position was set to the log's start. All replicas were killed within a minute. The deleted records were readable again, and the partition stopped with a false "Kafka truncated the log".

**Cause.** Kafka stores its start offsets every 60 s. A position at the start has no batch as its fingerprint, so a lower start is its only sign of a rollback.

**Fix.** The bundled Kafka writes both files of the start offsets before it answers `DeleteRecords`, and a follower does so before the fetch that reports its new start. The reader's check is unchanged.

**Test.** `StartOffsetDurabilityTest`.

**Cost.** Two synced files on each replica for each trim. A follower's next fetch from that leader waits for them.

**Open.** An external Kafka still stops the partition, now with an error that names both causes and the statement that continues. So does the bundled one if it crashes before it answers, or if Kafka's
periodic write of older offsets overtakes this one. Continuing was rejected: the deleted batches were never read, and a broker on an older disk reuses leader epochs (K1), so a log that was rolled
back and has grown past the position gives the same responses, and its new records would be skipped. `ReadSpanTest.continuesAtALogStartThatACrashLowered` is the expected failure.

**Retest** (independent model tester, ingest). Kills and full disks under continual deletions on three nodes lost or repeated none of 96,800 records. No power loss was tried.
