# N631: a wrong clock made `CREATE TABLE` ignore a running trim

**Found by.** An independent model tester, by reading the fix of LS13.

**How it showed.** If the clocks of a writer and a query node differed by over 5 minutes, the trim lock counted as expired at once. A table that is created during a trim can then stop, and name the deleted offsets.
Only the unit test shows it. On the real programs, about 20 pauses of a writer with a wrong clock missed the moment between its lock and its request.

**Cause.** `TrimLock` compared the writer's wall clock with the query node's.

**Fix.** A query node measures the 5 minutes on its monotonic clock, from its first wait for that lock. A trim pass releases an abandoned lock of any age.

**Test.** `TrimLockTest`.

**Cost.** If a writer stops within a trim and no later pass visits the topic, as after `DROP TABLE`, `CREATE TABLE` on it fails for 5 minutes from the first attempt, however old the lock is. `kafka_start = 'latest'` does not wait.

**Retest** (independent model tester, source topics). Only read.

**Retest** (independent model tester, operator's tools). With the writer's clock 10 minutes back and its trim held in a proxy, `CREATE TABLE` gave `58030`.
