# N420: the disk verification ignored the metadata snapshot

**Found by** an independent model tester.

**How it showed.** After Kafka had deleted the segment that created a topic, a disk from before that topic passed the verification without its partitions, led, and erased them on all replicas.

**Cause.** The partitions of the node were read from the retained segments only.

**Fix.** `MetadataSegments.readAssignment` reads the snapshot too.

**Test.** `MetadataLogTransferTest.createsThePartitionsThatOnlyTheCopiedSnapshotAssigns`.

**Cost.** None.
