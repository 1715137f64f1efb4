# OP1: autosave never recovered from an error

- **Found by:** an independent model tester.
- **How it showed:** With pgjdbc's `autosave=always` or psql's `ON_ERROR_ROLLBACK`, every change after an error failed with `25P02`.
- **Cause:** Both roll back to their savepoint only if `ReadyForQuery` has the status `E`, which was never sent.
- **Fix:** A failed block has the status `E`.
- **Test:** `PortalTest.recoversFromAnErrorWithAutosave`, `repliesAsPostgresDoes`.
- **Cost:** None.

**Retest** (independent model tester, transactions). pgjdbc in five configurations, psycopg, psycopg2 and SQLAlchemy worked, but psycopg left its cursors open after an error.
