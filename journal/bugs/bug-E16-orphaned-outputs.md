# E16: ended queries keep memory on workers and coordinators

**Found by.** Independent model tester, query execution.

**How it showed.** After a 10 s worker pause or a quick coordinator restart, an idle worker held outputs for 5 minutes. A timed-out query that nobody
read kept its permit and memory.

**Cause.** A release was sent once and could be lost. Cancellation only set a flag; the client had to close the query.

**Fix.** A worker asks the coordinator about outputs that were idle for 5 s, and drops those of ended queries, or all after a minute without an
answer. `QueryExecution` releases its rows, memory and permit when it ends, fails or is canceled.

**Test.** `QueryLifecycleTest.dropsOutputsWhoseReleaseWasLost` and `freesACanceledQueryThatItsClientNeverCloses`.

**Cost.** A new call, `query.find_running`, at most every 5 s for each idle output. A worker that cannot call its coordinator for a minute drops
outputs that are not being read, and that query restarts or fails with `58030`.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of E16.
