# N387: statement_timeout counts the time between Bind and the first Execute

- **Found by:** an independent model tester, in the fix of [WA3](bug-WA3-portal-snapshot-at-execute.md).
- **How it showed:** An asyncpg cursor that waited longer than `statement_timeout` before its first fetch failed with `57014`. It used to answer.
- **Cause:** To read the snapshot of its Bind message, a portal starts its query there, and the query's deadline goes to every worker.
- **Fix:** None; the bug is open. Bind would have to take the snapshot and the transaction's own changes, and leave the execution and its deadline to the first Execute. Undoing the fix of WA3 would bring back a wrong answer.
- **Test:** `PortalTest.startsTheStatementTimeoutOfAPortalAtItsFirstExecute`, an expected failure.
- **Cost:** None.
