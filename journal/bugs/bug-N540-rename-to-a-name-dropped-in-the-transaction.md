# N540: a table skipped its records after a rename to a name whose table the same transaction dropped

**Found by.** An independent model tester, as a regression of the fix of N486.

**How it showed.** After `ALTER TABLE c RENAME TO b; DROP TABLE b; ALTER TABLE fresh RENAME TO b` in one transaction, `fresh`, which had the topic of `c` and no positions yet,
started after the records of `c`. [N550](bug-N550-table-swap-before-the-first-position.md) has the same cause.

**Cause.** A rename commits the table's start positions if either name has `DroppedRecords`. It looked only in the catalog, and missed those that the transaction had yet to store.

**Fix.** The rename also looks in the batch, and for a table of either name that the batch drops. It must not read that table's property through the batch:
the drop writes it directly, so every attempt to commit would conflict.

**Test.** `SourceTopicTest.refusesToRenameANewTableToANameOfADroppedTable`.

**Cost.** If the transaction also creates `fresh` on a LogLake topic, it needs `kafka_start`, as it does after a drop without a rename.
