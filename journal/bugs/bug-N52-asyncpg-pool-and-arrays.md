# N52: asyncpg's pool and arrays failed

- **Found by:** independent model tester, clients.
- **How it showed:** Releasing a pooled connection, and any array other than `text[]`, failed with `0A000`.
- **Cause:** The pool's reset query calls `pg_advisory_unlock_all()`. The driver looks up array types with `set_config` and two nested `WITH RECURSIVE` queries.
- **Fix:** The function exists; no session can hold such a lock.
- **Test:** `SessionStatementTest.behavesAsPostgresInBothProtocols`.
- **Cost:** None.
- **Open:** Arrays need recursive queries, a new feature, which was not attempted. `StatementComparisonTest.supportsTheTypeIntrospectionOfAsyncpg` is an expected failure.

**Retest** (independent model tester, clients and connectors). Sixty tasks on an asyncpg pool, with errors, timeouts and changed settings, all
succeeded on reset sessions, as did the documented array workaround.
