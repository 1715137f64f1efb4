# N422: a flipped bit in the only controller's metadata log removed a topic from all replicas

**Found by** an independent model tester.

**How it showed.** Kafka truncated the log at the batch. The brokers followed, and all nodes renamed the topic's directories as strays.

**Cause.** `LogRepair` skipped the metadata log, and the witness compared only the batch headers.

**Fix.** `MetadataLogRepair` runs before every start. See [the design](../design/kafka-disk-verification.md#validation-before-the-start).

**Test.** `MetadataRepairTest.repairsAMetadataBatchAndADirectoryFromTheBrokers`, `refusesToStartWithoutAnIntactCopy`.

**Cost.** Every start reads the metadata log. A single Kafka node whose log is corrupt after its last snapshot starts no Kafka instead of losing topics. Nor does one whose file system, in a power failure, kept a later batch of a write and not an earlier one.

**Retest** (independent model tester, Kafka disks). The original case passes, as do a single node's trimming of a corrupt prefix and `kafka.accept_data_loss`.

**Remainder, fixed.** That node exited, so a cluster of one process could not even answer queries. It now stays unready, logs the file's name and tries again, as a node with peers does.
`refusesToStartWithoutAnIntactCopy` expected the exit; it now requires two failed starts that name the file and leave it unchanged.

**Retest** (independent model tester, operator's tools). After three bit flips in the only controller's log, all 550 rows arrived.
