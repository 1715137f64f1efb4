# OP2: a prepared FETCH kept the columns of an earlier cursor

- **Found by:** an independent model tester.
- **How it showed:** psycopg prepares a repeated `FETCH`, which failed with `0A000` once its cursor was declared with other columns.
- **Cause:** The columns were fixed at Parse.
- **Fix:** Bind and Describe take the columns of the cursor that has the name then, as in PostgreSQL.
- **Test:** `PortalTest.repliesAsPostgresDoes`.
- **Cost:** None.

**Retest** (independent model tester, transactions). Only the reproduction was run again, and passed.
