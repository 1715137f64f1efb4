# N423, N403: a flipped bit in one replica's topic id erased the partition on all replicas

**Found by** two independent model testers.

**How it showed.** After a clean stop and a reboot, Kafka renamed the directory as a stray and led with an empty log. Both intact replicas truncated to it. A missing directory had the same effect.

**Cause.** A clean shutdown confirmed the disk, and nothing compared its directories with the metadata.

**Fix.** `PartitionIdRepair` does so at every start. It restores a corrupt id. A missing directory or an unknown topic makes the disk unverified; a single node with an unknown topic refuses to start. See [the design](../design/kafka-disk-verification.md#validation-before-the-start).

**Test.** `MetadataRepairTest.restoresAChangedTopicId`, `repairsAMetadataBatchAndADirectoryFromTheBrokers`, `refusesToStartWithoutAnIntactCopy`.

**Cost.** Every start validates and parses the retained metadata log: 0.5 s for 46 MB of small batches.

**Retest** (independent model tester, Kafka disks). 14 fault rounds on one, three and five nodes kept no undamaged node from starting. It found the remainder N525.
