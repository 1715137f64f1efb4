# N13: a running Kafka node declared its emptied disk current

**Found by** a model developer who read the code while fixing C7.

**Symptom.** None was seen. If the directory was emptied or rolled back under a running node, or only `log/` was deleted, the next start
skipped the recovery that keeps such a disk from voting and leading.

**Cause.** The periodic update set the disk's generation above the catalog's without checking it, and the counter could outlive the logs.

**Fix.** A node whose counter is below the value that it last wrote restarts Kafka through the recovery. Formatting deletes the counter.

**Test.** `ReplicaRecoveryTest.recoversADiskThatWasRolledBackWhileInUse`.

**Cost.** None.

**Retest.** A new independent model tester (Kafka and writers) found no new bug in a brief trial, which may not have covered every part of N13.
