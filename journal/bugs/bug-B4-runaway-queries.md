# B4: nobody could stop another session's query

- **Found by:** an independent model tester, before the last round.
- **How it showed:** An administrator could not cancel a query, and any user could set `statement_timeout = 0`.
- **Cause:** Sessions were known only to their connection, and users had no ceilings.
- **Fix:** `pg_cancel_backend` and `pg_terminate_backend` across nodes, and `TIME LIMIT` and `MEMORY LIMIT` for users.
- **Test:** `QueryControlTest`.
- **Cost:** `system.queries` calls every query node.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of B4.
