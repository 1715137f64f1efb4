# N227: `RESUME INGEST` skipped records after a move from a Kafka before 2.8

**Found by.** An independent model tester, retest of the import and ingest fixes, in the fix of N202.

**How it showed.** A table had saved 1,000 records from Kafka 2.6.3. Of 1,500 records in a new cluster, it saved the last 500 without an
error.

**Cause.** N202's fix took any topic whose logs reach the positions for the upgraded one.

**Fix.** That fix is reverted, because a silent loss is worse than the duplicates. No release had it.

**Test.** N202's expected failure has the same stored state, so it would pass with that fix, which fails CI.

**Cost.** N202 is open.

**Later.** N202 is closed without this loss by [source-positions.md](../design/source-positions.md).
