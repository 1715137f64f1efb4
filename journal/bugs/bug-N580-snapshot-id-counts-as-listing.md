# N580: `current_snapshot_id('t')` conflicts with DDL of any table

**Found by.** An independent model tester, in a recorded history. It came with N502's fix.

**How it showed.** 99 of 265 `SERIALIZABLE` transactions that called it failed with `40001`, most without a conflict. With `current_snapshot_id()` they commit.

**Cause.** `FunctionBinder` calls `findRelationOid`, which records a listing of all relations.

**Fix.** It records only that name. A `SERIALIZABLE` commit fails if no table has the name any more.

**Test.** `TransactionBindingTest.commitsAfterNamingOneTableInCurrentSnapshotIdBesideDdlOfAnother` and `failsIfTheTableNamedInCurrentSnapshotIdIsGone`.

**Retest** (independent model tester, source topics). It commits beside unrelated DDL, and fails with `40001` after a drop or rename of its table.
