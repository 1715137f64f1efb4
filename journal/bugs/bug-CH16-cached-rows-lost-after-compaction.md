# CH16: cached rows became unreadable after a compaction

**Found by.** `BlobMinorityTest` failed once in CI. The causes were found by reading, and are inferred: the failure did not repeat on a real cluster.

**How it showed.** After a compaction, all replicas of one file were down. A query of rows that had been cached failed with `58030`.

**Cause.** A node reads the cached inputs of a compaction until its output is loaded. Four paths gave up those inputs while they were the only usable copy:

1. A switch warmed only the columns that were in use at the start of its round.
2. After a failed read, an output counted as reachable if its footer was cached.
3. That check omitted files that had shared a segment with an input, and stopped substitution for all compactions of the next 20 s.
4. If the inputs of one compaction were cached only in a set with a file that the view could not use, `createViewOfReplacedFiles` gave up the inputs of all compactions of the shard.

The first guess, a streamed scan, was wrong: the test's table is too small for that path.

**Fix.** The columns in use are read again before sets are published. The footers of all files of the new sets are read again, and only those sets are published (both bc680845).
A view now omits only the compactions whose inputs it cannot use.

**Test.** `UnreachableFilesTest` has a case for each cause. That of the fourth publishes one set directly, in place of a round of maintenance.

**Cost.** A footer read for each new file after a failed read. A view may be built in several attempts.

**Streamed scans** read the files and not the cache, and so failed too. A node now notes for a minute which files such a scan could not reach, and does not
stream a scan that has one whose rows are cached. A scan without output starts again on the cache at once; any other in the query's next attempt.
Three attempts could each find new unreachable files in other shards, so the tasks of the last one carry a flag, and stream no scan that has cached rows.
That attempt may load cold columns, also if lost workers ended the first two. The task messages have a new version. `UnreachableFilesTest` has the three cases, and
`QueryLifecycleTest.marksOnlyTheTasksOfTheLastAttempt` the flag; none was run on a real cluster.
Not built: avoiding streaming for all cached shards after one failure would load their cold columns for a minute, and would still cost one attempt for each node.

**Not changed.** The rows of the set in the fourth cause are still loaded again from the outputs.

**Retest** (independent model tester, memory). With a third of the files unreachable, 21 answers were right and 27 statements got `58030`. The cache was partly cold, so this does not confirm the fix.

**Retest** (independent model tester, planner). Cached statements stayed right with all blob nodes killed. That a third attempt ran is not confirmed.

**Retest** (independent model tester, operator's tools). A compacted file's three holders were killed three times, and 72 of 72 answers were right. Streamed scans were not forced.
