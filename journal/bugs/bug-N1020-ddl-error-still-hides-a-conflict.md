# N1020: a DDL error still hid a serialization conflict (open)

**Found by** an independent model tester of the fix of [N901](bug-N901-ddl-error-hides-a-conflict.md).

**How it showed.** Two transactions added the same column to `u`. The second got `42701` in place of `40001`, and changed nothing:

1. at `COMMIT`, if it only wrote to `t`, which the first had altered, renamed or dropped;
2. at a statement before `COMMIT`, such as a skipped `DROP TABLE IF EXISTS`, if both had deleted the rows of `t`.

**Cause.** The fix of N901 compared only the tables that the transaction had altered, and ran only at the commit. Statements also apply the pending DDL to the latest definitions.

**Test.** `CommitConflictTest.reportsAConflictAfterDuplicateDdlOnAnotherTable` is expected to fail.
