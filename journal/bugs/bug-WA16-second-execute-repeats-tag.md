# WA16: a second Execute reported an INSERT again

- **Found by:** an independent model tester.
- **How it showed:** A second Execute of an `INSERT` portal answered `INSERT 0 1` and inserted nothing.
- **Cause:** A completed portal sent its stored tag again.
- **Fix:** A completed portal without a result fails with `55000`, as in PostgreSQL.
- **Test:** `PortalTest.repliesAsPostgresDoes`.
- **Cost:** None.

**Retest** (independent model tester, transactions). Only the reproduction was run again, and passed.
