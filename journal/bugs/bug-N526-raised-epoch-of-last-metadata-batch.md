# N526: a raised epoch in a controller's last metadata batch erases later topics on all nodes

**Found by** an independent model tester, as a remainder of N421.

**How it showed.** On a controller that was down, one bit changed the epoch of the last metadata batch from 1 to 257. After a power failure the other two copied that shorter log. A later topic and its 340 acknowledged records were lost.

**Cause.** The checksum omits the epoch, and `MetadataLogScan` noticed a raised one only by the next batch. Logs are ordered by epoch first.

**Fix.** The scan rejects a batch that raises the epoch without being a control batch, since each epoch begins with one. It rejects a control batch if both `quorum-state` and the epoch checkpoint have a lower epoch.
The existing repair then restores the header, or replaces the log. Always applying the checkpoint would instead turn a changed digit in it into a corrupt batch.

**Test.** `MetadataLogScanTest.findsARaisedEpochOfTheLastBatch` and `findsARaisedEpochOfALeaderChangeUnlessTheElectionStateHasIt`.

**Cost.** One read of `quorum-state` for each epoch in the log.

**Remainder, fixed.** That missed a last control batch raised to at most the epoch of `quorum-state`, and the only batch of a log. `LeaderChanges` now stores the epoch of each control batch with a checksum, before its append, and a copy of the log includes that file.
An entry names its batch by offset and checksum, so after a crash, a truncation or a rollback it matches nothing, and cannot report false damage. A log's first data batch must not exceed the epoch of the snapshot that has its predecessor.
Tests: `MetadataLogScanTest.findsAChangedEpochOfARecordedLeaderChange`, `findsARaisedEpochOfTheOnlyBatchAfterASnapshot` and `MetadataLogTransferTest.keepsTheLocalLogIfThePeersLastLeaderChangeHasARaisedEpoch`.
It costs two syncs for each election. A control batch that an earlier version appended has only the first check.

**Retest** (independent model tester, Kafka). The original case passes, and nine faults gave no false report.
