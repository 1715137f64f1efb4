# N441: Kafka ended its whole process without free inodes or file descriptors

**Found by** an independent model tester.

**How it showed.** The process exited with all its roles. No record was lost.

**Cause.** Kafka halts the JVM when its only log directory or its metadata log fails. The node replaced that by a restart of Kafka only if few bytes were free.

**Fix.** Once Kafka has served, every halt that follows an I/O error takes that path. Asking the system for the cause was rejected, because a lack of descriptors may be over by then.
The restart waits until 32 files can be open at once, which tests both resources, and meanwhile deletes trimmed segments. It creates a removed data directory again, as a new process did.

**Test.** `FailedRecoveryTest.startsAgainAfterAFileCannotBeCreated`, whose JVM halts without the fix, and `startsAgainAfterItsDirectoryWasRemoved`. On three nodes under Java and librdkafka producers, one lacked inodes and the other two descriptors,
in turn for 30 s. No process ended, each node was in sync within 6 s afterwards, and each of 39,867 records was stored once.

**Cost.** A disk that has failed for good no longer ends the process; the node stays unready and logs the cause. After a fatal fault without an I/O error, the process still exits.

**Retest** (independent model tester, Kafka). Under descriptor and inode limits no process ended, and the nodes were ready within 6 s.

**Remainder, fixed.** An I/O error before Kafka first served still ended the process. That start is now repeated like a later one. A wrong setting or an unusable port still ends the process. Test: `MetadataRepairTest.startsOnceAFileCanBeWritten`.

**Retest** (independent model tester, Kafka). With each of four files read-only at the first start, the process stayed, and kept all 400 records.
