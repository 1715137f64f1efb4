# WA10: retention drops part of a day beside `DELETE`

**Found by.** An independent model tester.

**How it showed.** While clients deleted rows of one file, the other files of an expired day went up to 20 s earlier.

**Cause.** `planRetention` left out files that a `DELETE` had reserved, or whose last job had just ended.

**Fix.** It takes reserved files, and the `DELETE` waits as it does for a merge. Waiting for the reservations instead would let a stream
of deletions stop retention. After a job has ended, it waits for the next check.

**Test.** `RetentionTest.dropsAWholeDayWhileADeleteHasReservedOneOfItsFiles`.

**Cost.** A `DELETE` that was already rewriting an expired file repeats its work, or retention does after 10 s.

**Retest** (independent model tester, sources, console and access). No partial day beside deletions in and outside of transactions.
