# CU1: COMMIT does not evaluate a cursor WITH HOLD

- **Found by:** a comparison with PostgreSQL through real clients.
- **How it showed:** With an error in a held cursor's unread rows, `COMMIT` succeeds and `FETCH` reports the error. PostgreSQL fails the `COMMIT`. No row is wrong or lost.
- **Cause:** A held cursor stays a running query on its snapshot. PostgreSQL stores the remaining rows at the commit.
- **Fix:** None; the bug is open. With stored rows, a cursor over billions of rows, which now returns its first page at once, would block its commit until the timeout or a full disk. Storing only the first megabytes would make the outcome depend on the result's size. See [cursor lifetimes](../design/cursor-lifetimes.md).
- **Second review:** No code was written. To fail the `COMMIT`, it must compute every row, so any fix delays the first `FETCH` by the whole query, and must store the result or compute it twice.
  The manual promises a held cursor as a running query whose errors `FETCH` reports, so an export that follows it could then fail with `53100` or a timeout. That is worse than the late error.
- **Third review:** Left open. No small change avoids that choice, and no row is wrong or lost.
- **Test:** `SessionStatementTest.failsCommitWhoseHeldCursorFails`, an expected failure.
- **Cost:** None.
