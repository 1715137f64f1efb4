# N386: psycopg's closed cursors stayed open after an error

- **Found by:** an independent model tester, in the fix of [OP1](bug-OP1-no-failed-transaction-status.md).
- **How it showed:** After an error in a transaction, the second use of a cursor name failed with `42P03`, and cursors with distinct names used up the user's `QUERY LIMIT`.
- **Cause:** psycopg sends no `CLOSE` while the status is `E`, because PostgreSQL would refuse it. LogLake reports that status but still accepts `DECLARE`.
- **Fix:** In a failed block, `DECLARE` closes a cursor of the same name, and the previous cursor that was declared after the error. Refusing `DECLARE`, as PostgreSQL does, would have broken every program that reads through a cursor after an error.
- **Test:** `PortalTest.leaksNoCursorThatPsycopgClosesInAFailedBlock`.
- **Cost:** Only one cursor that was declared after the error is open at a time. A `FETCH` from an earlier one fails with `34000`.

**Retest** (independent model tester, late fixes). Right also with savepoints and `WITH HOLD`.
