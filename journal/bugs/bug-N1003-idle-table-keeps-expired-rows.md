# N1003: a row committed under a fast clock expires late in an idle table (open)

**Found by** an independent model tester of the clock fixes.

**How it showed.** Of five hosts, two were stopped and one was 400 days fast. After a catalog restart, one `INSERT` went into a table with `retention = '5s'` and no `time_column`.
The clock was corrected. A later row of another table expired, but this one stayed. A table with further inserts recovers. Nothing is lost.

**Cause.** The fast clock set the commit time. `ArrivalDelays` protects a commit's rows until `retention` has passed since the commit, by wall time or by catalog time,
but it adds catalog time only at the table's next insert. By reading, an idle table therefore keeps the rows for as long as the clock was ahead.

**Fix left to try.** Pass the current catalog time to `computeDelayMillis`, and age the groups by it.

**Why it is open.** That removes a guard against early deletion, and it was not shown to be safe for all clocks. Catalog time is only as right as the leaders' monotonic clocks,
and a restored table has no catalog time until its next insert. A late deletion is better than an early one. The fix was not attempted.

**Test.** `ArrivalDelaysTest.agesCommitOfFastClockInAnIdleTable` is expected to fail.
