# N323: a malformed checkpoint ended a Kafka node at every start

**Found by** an independent model tester.

**How it showed.** A flipped bit turned a digit of a `leader-epoch-checkpoint` into a letter. The process exited with a `NumberFormatException` that named no file.

**Cause.** Kafka's parser reports that case with another exception than other malformed lines, and nothing repaired either.

**Fix.** Before a start, `CheckpointRepair` rebuilds a malformed epoch checkpoint from the batch headers, and deletes a malformed offset checkpoint, which Kafka can do without.

**Test.** `CheckpointRepairTest.startsWithMalformedCheckpoints`.

**Cost.** A start reads each epoch checkpoint once more.

**Remainder.** A flip from one digit to another in an epoch checkpoint is not detected. The tester lost nothing by it in two runs, but in one the node did not become a leader again. `CheckpointRepairTest.repairsAChangedDigitOfAnEpochCheckpoint` is expected to fail.
