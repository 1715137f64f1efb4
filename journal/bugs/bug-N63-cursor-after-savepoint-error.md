# N63: an error in a savepoint closed earlier cursors

- **Found by:** independent model tester, clients.
- **How it showed:** After a failed statement and `ROLLBACK TO`, pgjdbc's next fetch failed with `34000`.
- **Cause:** `QueryProtocol` closed all portals at any error.
- **Fix:** In a transaction block it closes only the failed portal and the unnamed one.
- **Test:** `SessionStatementTest.keepsEarlierCursorAfterAnErrorInASavepoint`.
- **Cost:** A cursor opened after the savepoint stays readable too; PostgreSQL closes it.

**Retest** (independent model tester, clients and connectors). Four kinds of JDBC cursor returned all rows after six kinds of error and ROLLBACK TO,
and closed with the transaction, but they are also readable while it is aborted (N102).
