# N158: a planner that was cut from some blob nodes kept its lease

- **Found by:** an independent model tester, scale and memory.
- **Symptom:** With 14 tables and the planner cut from three of five blob nodes, the files on those nodes stayed at level 0 for the whole cut, although two other writers reached them.
- **Cause:** Any committed merge of any table reset the duration of the outage after which a planner passes its lease on (E9).
- **Fix:** The planner also measures for how long the jobs of each file have failed with `58030`, and passes the lease on at 30 s. An unreachable file is retried after a minute, so that is its second failure.
  A file may be unreachable for every writer, so this timeout grows fourfold on each writer, up to 2 hours. It is reset once a writer has planned for 15 minutes and has no such file.
- **Test:** `CompactionTest.passesTheLeaseOnWithBackoffWhileOnlySomeFilesAreUnreachable`.
- **Cost:** While a merge input is unreachable for every writer, the lease moves, at first about every two minutes. Each move cancels the running jobs and restarts the merge delays.

**Retest** (independent model tester, query execution). With six tables and the planner cut from three of five blob nodes, another writer merged the
waiting files within two minutes, and the checked table had every record once.
