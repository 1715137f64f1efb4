# N323: a malformed checkpoint ended a Kafka node at every start

**Found by** an independent model tester.

**How it showed.** A flipped bit turned a digit of a `leader-epoch-checkpoint` into a letter. The process exited with a `NumberFormatException` that named no file.

**Cause.** Kafka's parser reports that case with another exception than other malformed lines, and nothing repaired either.

**Fix.** Before a start, `CheckpointRepair` rebuilds a malformed epoch checkpoint from the batch headers, and deletes a malformed offset checkpoint, which Kafka can do without.

**Test.** `CheckpointRepairTest.startsWithMalformedCheckpoints`.

**Cost.** A start reads each epoch checkpoint once more.

**A changed digit** left the file well-formed, and in one of the tester's runs the node did not become a leader again. The batch headers alone cannot decide, because their epochs have no checksum either and are repaired from this file.
The node now copies its epochs from memory to `leader-epochs.v1` every 2 s. If the two files differ at a start, `LeaderEpochRepair` reads the headers, and rebuilds the checkpoint if two batches, or one batch and the copy, contradict it.

Tests: `CheckpointRepairTest.repairsAChangedDigitOfAnEpochCheckpoint`, and `LeaderEpochRepairTest`, which tries every digit. On three nodes under Java and librdkafka producers, one node's 13 checkpoints were changed. It rebuilt all, and was in sync after 13 s.

Cost: one more fsync after a trim or a leader change, at most every 2 s. A start reads the headers of the metadata log's last segment once more.

Limit: the metadata log has no copy, nor has an entry of the last 2 s before a crash. A change there that affects a single batch looks the same as a flip in that batch's header, and the checkpoint wins.

**Retest** (independent model tester, Kafka). With a digit changed in each epoch checkpoint, the node was in sync after 13 s.
