# B8: logs fill the disk during an outage

**Found by.** Independent model tester, real machines.

**How it showed.** Logs grew by 10 MB in 10 minutes and were not rotated.

**Cause.** Each file and shard repeated the same failure.

**Fix.** One log statement is written at most 20 times a minute, and a local cluster's logs are rotated through the new `log.file`. Taken from
451359f, which moved the JVM's output to a second file; here the file is truncated in place, so it keeps both.

**Test.** `LoggingTest.omitsRepetitionsOfOneStatement` and `rotatesTheFile`.

**Cost.** Repeated lines, and lines older than 50 MiB, are lost.

**Retest** (independent model tester, query memory). In a 40 s outage of the blob node, later also of Kafka and a catalog member, with 1,968 failing
statements, no log grew by more than 31 KB; rotation was not exercised.
