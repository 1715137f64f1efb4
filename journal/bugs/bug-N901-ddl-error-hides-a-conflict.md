# N901: COMMIT reported a DDL error in place of a serialization conflict

**Found by** an independent model tester, in recorded histories.

**How it showed.** Two transactions replaced the same row and added the same column or table. The second `COMMIT` failed with `42701` or `42P07`, so a client that retries on `40001` gave up.

**Cause.** The commit applies its DDL to the latest definitions on the query node. The catalog checks the rows only later, when it receives the command.

**Fix.** If the DDL fails at the commit, `Transaction.buildCommit` first checks the conflicts of the isolation level on the local replica. Those include a read table that is truncated or dropped,
and at every level a changed definition of a table that the transaction both alters and writes. Nothing has been committed at that point. Without a conflict, the DDL error stays.

**Test.** `CommitConflictTest`. Its fixture cannot select row ids, so the `DELETE` variant was checked on real processes only.

**Cost.** The definition checks of `SERIALIZABLE` also run before the commit writes its files.

**Rejected.** Reporting every DDL error of a commit as `40001`. Clients that race to create a table expect `42P07`.

**Retest** (independent model tester, transactions). In 1,229 random interleavings, nothing was half applied, and 139 DDL errors became `40001`, none needlessly. 842 racing migrations each applied once. The fix missed two forms: [N1020](bug-N1020-ddl-error-still-hides-a-conflict.md).
