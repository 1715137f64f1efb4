# CU1: COMMIT does not evaluate a cursor WITH HOLD

- **Found by:** a comparison with PostgreSQL through real clients.
- **How it showed:** With an error in a held cursor's unread rows, `COMMIT` succeeds and `FETCH` reports the error. PostgreSQL fails the `COMMIT`. No row is wrong or lost.
- **Cause:** A held cursor stays a running query on its snapshot. PostgreSQL stores the remaining rows at the commit.
- **Fix:** None; the bug is open. With stored rows, a cursor over billions of rows, which now returns its first page at once, would block its commit until the timeout or a full disk. Storing only the first megabytes would make the outcome depend on the result's size. See [cursor lifetimes](../design/cursor-lifetimes.md).
- **Test:** `SessionStatementTest.failsCommitWhoseHeldCursorFails`, an expected failure.
- **Cost:** None.
