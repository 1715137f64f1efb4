# N1020: a DDL error still hid a serialization conflict

**Found by** an independent model tester of the fix of [N901](bug-N901-ddl-error-hides-a-conflict.md).

**How it showed.** Two transactions added the same column to `u`. The second got `42701` in place of `40001`, and changed nothing:

1. at `COMMIT`, if it only wrote to `t`, which the first had altered, renamed or dropped;
2. at a statement before `COMMIT`, such as a skipped `DROP TABLE IF EXISTS`, if both had deleted the rows of `t`.

**Cause.** The fix of N901 compared only the tables that the transaction had altered, and ran only at the commit. Statements also apply the pending DDL to the latest definitions.

**Fix.** `Transaction` records a table's committed definition at the first write too. If the pending DDL is invalid at a later DDL statement or write, `Transaction.previewDefinitions`
runs the commit's conflict checks. Only the error changes: no statement that failed now succeeds, and without a conflict the DDL error stays.

**Test.** `CommitConflictTest.reportsAConflictAfterDuplicateDdlOnAnotherTable` failed in all 9 cases before the fix. `keepsTheDdlErrorWithoutAConflict` is the control.

**Cost.** A savepoint rollback keeps the recorded definition. If the table then changes and is written again, an unrelated DDL error is reported as `40001` once; the retry reports the DDL error.

**Rejected.** Letting the skipped statement succeed and leaving the error to `COMMIT`, which would change more than an error code.

**Retest** (independent model tester, heap and transactions). In 515 random interleavings and 251 with savepoints, no write was lost or half applied. The only differences from 6c826c46 were DDL errors that became `40001` beside a real conflict.
