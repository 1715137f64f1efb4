# N320: a rolled-back Kafka disk passed the verification with the directory of a deleted topic

**Found by** reading, as an untried lead of the disk verification, and then shown in a test.

**How it showed.** A topic was deleted and created again after a copy of a disk. The node rebooted on that copy, was elected as the last leader with an empty log, and the other replicas truncated to it.

**Cause.** The verification created only missing directories. Peers send no batches for another topic id, and Kafka later set the old directory aside and created an empty one.

**Fix.** The verification renames such a directory as Kafka would, and copies the new topic. It also removes the partition from Kafka's offset checkpoints, which go by name: the old topic's start offset would delete the copied records.

**Test.** `PowerFailureTest.keepsATopicThatWasCreatedAgainAfterTheCopyOfARolledBackDisk`.

**Cost.** None.
