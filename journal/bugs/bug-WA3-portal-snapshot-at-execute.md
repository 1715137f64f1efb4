# WA3: a bound portal took its snapshot at the first fetch

- **Found by:** an independent model tester.
- **How it showed:** asyncpg opened a cursor, a `DELETE` committed, and the first fetch had no rows.
- **Cause:** Bind only stored the parameters.
- **Fix:** Bind starts a plain query, as `DECLARE` does. As in PostgreSQL, other statements take their snapshot at Execute.
- **Test:** `PortalTest.repliesAsPostgresDoes`.
- **Cost:** A bound portal counts as a running query, and its `statement_timeout` starts at Bind.

**Retest** (independent model tester, transactions). asyncpg cursors keep their snapshot, but `statement_timeout` counted from Bind.
