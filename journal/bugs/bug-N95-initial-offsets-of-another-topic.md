# N95: a failed transaction stopped a table as re-created

**Found by.** An independent model tester, in the fix of N71.

**How it showed.** A transaction dropped a table without positions, created it on another topic and failed. The surviving
table stopped, and `RESUME INGEST` then read a dropped predecessor's records.

**Cause.** `InitialOffsets` is stored under the table name before the commit, so the surviving table took the other topic's
id.

**Fix.** The value names its topic, and a table on another topic ignores it. Values without a name apply as before.

**Test.** `StartOffsetTest.ignoresTheTopicOfAFailedCreateTableOfTheSameName`.

**Cost.** None. The surviving table lost its own initial offsets, which N142 corrects.

**Retest** (independent model tester, Kafka and ingest). The original script with the failed DROP-and-CREATE transaction passed; no other input was
tried.

**Retest** (independent model tester, operator tools). Seven kinds of failed DROP-and-CREATE transaction on tables without positions stopped no table
by mistake and returned no dropped record, but after one that named another topic, a table on a user's topic skipped 50 expired records without an
error (N142).
