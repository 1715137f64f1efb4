# E16: idle cursors kept memory and snapshots

- **Found by:** independent model testers.
- **How it showed:** Other queries got `53000`, and garbage collection stopped. `idle_in_transaction_session_timeout` had no effect.
- **Cause:** Only the client's next fetch closed a canceled or timed-out query.
- **Fix:** A cancel or timeout closes the query on another thread, and the portal drops its batch and reservation. After 5 minutes without a request, a session's open queries fail even with `statement_timeout = 0`. The idle-in-transaction timeout closes the connection.
- **Test:** `StatementLifecycleTest`, `SessionStatementTest`.
- **Cost:** One timer per query, and up to two per idle transaction.

Idleness is measured per session. A timer between batch reads would cut off a client that steadily fetches a few rows of a large batch.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of E16.
