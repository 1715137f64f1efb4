# N322: one flipped bit in a start offset deleted records from all replicas

**Found by** an independent model tester.

**How it showed.** `events 0 100` became `events 0 900` in one node's `log-start-offset-checkpoint`. Once that node led, the followers adopted the offset, and 799 acknowledged records were gone before they were saved.

**Cause.** The file has no checksum, and followers follow their leader's start offset.

**Fix.** `CheckpointRepair` keeps a second file of the start offsets, and a start takes the lower value of the two, so no single flip raises one. Deleting the file at every start was rejected: trimmed records, erased ones included, would be readable again.

**Test.** `CheckpointRepairTest`: `ignoresARaisedStartOffset`, `keepsTheStartOffsetOfAnEarlierVersion`.

**Cost.** One synced write within 2 s of a trim. The first start after an upgrade has no second file, and trusts Kafka's.
