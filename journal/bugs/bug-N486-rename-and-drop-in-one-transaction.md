# N486: after a rename and a drop in one transaction, the dropped rows returned

**Found by.** An independent model tester.

**How it showed.** After `ALTER TABLE c RENAME TO b; DROP TABLE b` in one transaction, a new `b` on that topic read the dropped table's records. With two transactions it did not.

**Cause.** `DroppedRecords` was stored under the committed name, `c`.

**Fix.** The transaction's batch stores it under the last name ([N576](bug-N576-failed-drop-skips-records.md)). The value has the committed name, under which the catalog keeps the final positions.

**Test.** `SourceTopicTest.keepsDroppedRowsDroppedIfOneTransactionRenamesAndDrops`.

**Cost.** None.

**Retest** (independent model tester, sources). It found the regression N540.
