# N402: a malformed Kafka state file ended the node at every start

**Found by** an independent model tester.

**How it showed.** One flipped bit in `partition.metadata`, `registry.v1`, `quorum-state` or `meta.properties` ended the process with all its roles, while the other replicas were intact.

**Cause.** The files have no checksum, and a parser's exception ended the start.

**Fix.** `PartitionIdRepair` restores a topic id from the metadata log. `registry.v1` has a checksum in `registry-checksum.v1`, and a corrupt one counts as absent. A `meta.properties` that is malformed, or that both its copy `log/identity.v1` and the catalog contradict, is formatted again. A malformed `quorum-state` is deleted.

**Test.** `MetadataRepairTest.startsWithMalformedStateFilesAndAnInterruptedWrite`, `startsWithChangedIdsInStateFiles`.

**Cost.** After `meta.properties`, and after `quorum-state` on one of three controllers, which could otherwise vote twice, the node waits until others lead its partitions. Changes are not detected before this version has started once.

**Retest** (independent model tester, Kafka disks). Malformed `quorum-state` and `meta.properties` on one node were repaired. A changed but well-formed leader id ended the process once.

**Remainder, fixed.** A changed but well-formed `quorum-state` was trusted. `ChecksummedStateStore` now adds a checksum field, which Kafka ignores. A wrong checksum counts as a malformed file, and so does a missing file beside `leader-changes.v1`.
A second file was rejected, because the two could not be replaced atomically. Tests: `MetadataLogScanTest.readsNoChangedElectionStateAfterAFlippedBit`, `MetadataRepairTest.startsWithChangedIdsInStateFiles` and `MetadataLogTransferTest.findsAMissingElectionStateOnlyAfterAnElection`.

**Retest** (independent model tester, Kafka). Upgrades, kills and power losses gave no false report. No file was corrupted.

**Retest** (independent model tester, operator's tools). Each of the four state files was corrupted on one real node, which recovered each time.
