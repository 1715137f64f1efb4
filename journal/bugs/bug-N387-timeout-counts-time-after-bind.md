# N387: statement_timeout counts the time between Bind and the first Execute

- **Found by:** an independent model tester, in the fix of [WA3](bug-WA3-portal-snapshot-at-execute.md).
- **How it showed:** An asyncpg cursor that waited longer than `statement_timeout` before its first fetch failed with `57014`. It used to answer.
- **Cause:** To read the snapshot of its Bind message, a portal starts its query there, and the query's deadline goes to every worker.
- **Fix:** Bind plans the query, which fixes its snapshot and the transaction's own changes, and suspends the timeout. The first Execute resumes it and starts the workers. The time of planning still counts, so a `TIME LIMIT` cannot be used twice. A plan of only system tables opens at Bind, because that is when it selects its snapshot.
- **Test:** `PortalTest.startsTheStatementTimeoutOfAPortalAtItsFirstExecute`, `StatementLifecycleTest.timesOutADeferredQueryAfterItsFirstRead`.
- **Cost:** A refusal for overload arrives at Execute instead of Bind. A cursor from `DECLARE` still runs from its declaration, as the manual says.

**Retest** (independent model tester, sessions). 22 query shapes that were bound past the timeout answered, with own changes, savepoints and drops. It found N501 and the lead for N495.
