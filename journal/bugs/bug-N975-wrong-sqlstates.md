# N975: four errors had the wrong SQLSTATE

- **Found by:** an independent model tester of clients and connectors.
- **How it showed:** A negative `LIMIT` or `OFFSET` gave `22023`, `width_bucket(x, array)` gave `42883`, and a `FETCH` while another of the same cursor was suspended gave `34000`.
- **Cause:** Each used a general code. PostgreSQL accepts the last two, and unsupported SQL is `0A000`.
- **Fix:** `2201W` for `LIMIT`, `2201X` for `OFFSET`, and `0A000` for the others.
- **Test:** `ArgumentErrorTest` and `SessionStatementTest.refusesToReadACursorDuringASuspendedFetch`.
- **Cost:** None.
- **Not a bug:** A client with `channel_binding=require` refuses to connect. No page promised channel binding, and security.md now says that it is not supported.

**Retest** (independent model tester, SQL and imports). The codes are as described. `width_bucket(1, 2)`, which is invalid in PostgreSQL (`42883`), now gives `0A000` too.
