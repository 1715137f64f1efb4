# E10: a full Kafka disk ended the process, and every restart failed

**Found by** an independent model tester, runtime.

**Symptom.** A writer outage filled the Kafka volumes of `catalog,kafka` nodes. Two exited with the catalog's majority.

**Cause.** Kafka kept no reserve and halts the JVM when a write fails. Only a running broker trims.

**Fix.** While any running node is down to its reserve, the authorizer fails produce requests with a retriable storage error; a
denial would be fatal to producers. A full node whose peers have room stops Kafka and deletes the segments that they trim. If a
write fails anyway, Kafka is stopped within the process and restarted, with the space of a ballast file if necessary. On a small
disk, segments roll early, because trimming never frees a partition's last one.

**Test.** `BrokerHealthTest`: `refusesRecordsUntilTrimmingFreesTheOnlyDisk`, `leavesOutAFullNodeUntilTrimmingFreesItsDisk`,
`outlivesAFailedWriteOnAFullDisk`.

**Cost.** Up to 1 GiB of each disk holds no records. Each produce request reads the file system's free space. A disk that an earlier
version filled completely needs 4 MiB freed by hand.

**Retest.** A new independent model tester (Kafka and writers) found no new bug in a brief trial, which may not have covered every part of E10.
