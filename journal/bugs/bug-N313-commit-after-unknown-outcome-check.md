# N313: a write took effect after 58030 and a check that showed none

- **Found by:** an independent model tester, history check.
- **How it showed:** The only catalog member's disk hung. An `INSERT` and a `TRUNCATE` failed with `58030`, a check 5 s later showed no effect, and both took effect when the disk returned.
- **Cause:** The 4 s deadline bounded the append to the log, not the commit. Reads need no disk, and ignored entries in flight.
- **Fix:** The leader refuses reads while the log holds an unresolved statement that is past its deadline. A new term resolves all earlier entries.
- **Test:** `CommandBatcherTest`; the tester's script with a frozen file system.
- **Cost:** While a leader's log is stalled on a statement, queries fail with `58030` too, instead of reading the last committed state. Stalled ingest commits alone do not cause that.

**Retest** (independent model tester, transactions). About 9,800 writes under cancellations, timeouts, restarts, kills, pauses and hung or full disks were neither lost nor repeated. A terminated `COMMIT AND CHAIN` reported `57P01` although it had committed. The pause of 10 minutes was not repeated.
