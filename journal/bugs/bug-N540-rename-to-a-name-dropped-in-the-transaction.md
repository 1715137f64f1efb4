# N540: a table skipped its records after a rename to a name whose table the same transaction dropped

**Found by.** An independent model tester, as a regression of the fix of N486.

**How it showed.** After `ALTER TABLE c RENAME TO b; DROP TABLE b; ALTER TABLE fresh RENAME TO b` in one transaction, `fresh`, which had the topic of `c` and no positions yet,
started after the records of `c`. [N550](bug-N550-table-swap-before-the-first-position.md) has the same cause.

**Cause.** A rename commits the table's start positions if either name has `DroppedRecords`. It looked only in the catalog, and missed those that the transaction had yet to store.

**Fix.** That of [N576](bug-N576-failed-drop-skips-records.md). The first fix also looked in the batch, and refused to rename a table of the same transaction without `kafka_start`.

**Test.** `SourceTopicTest.keepsTheStartOfANewTableThatTakesANameOfADroppedTable`, which replaces the test of the refusal, and `TableHistoryTest`.
