# N661: executing a completed portal again fails

**Found by.** An independent model tester, as a lead; confirmed against PostgreSQL 15.

**How it showed.** In a transaction block, an Execute message for a portal that had sent its last row before an earlier Sync failed with `34000` and aborted the block.
PostgreSQL answers `SELECT 0`. A client that fetches until it receives no row does this.

**Cause.** Sync closed completed portals, so that they held no memory and did not count toward the limit of 100.

**Fix.** Sync frees their statement and parameters, and keeps their description until the transaction ends. They do not delay a shutdown.

**Test.** `PortalTest.repliesAsPostgresDoes`.

**Cost.** Completed portals are still closed when a connection opens its 101st portal. Binding the name of one again succeeds as before, where PostgreSQL gives `42P03`.

**Retest** (independent model tester, storage and SQL). JDBC, asyncpg and psycopg work. None was shown to execute a completed portal again.
