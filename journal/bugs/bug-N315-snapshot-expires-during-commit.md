# N315: a REPEATABLE READ commit failed without a rival

- **Found by:** an independent model tester, history check.
- **How it showed:** With a snapshot retention of 15 s, a commit failed with `40001` although no other statement had changed its table.
- **Cause:** The transaction released its snapshot before it wrote and committed its files. The history that proves the absence of a conflict could expire meanwhile.
- **Fix:** It releases the snapshot after the commit.
- **Test:** `TransactionBindingTest.holdsItsSnapshotUntilItsCommitHasEnded`.
- **Cost:** Garbage collection also waits for the commit.
