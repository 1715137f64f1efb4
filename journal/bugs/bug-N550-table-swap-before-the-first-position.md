# N550: a table that replaced another in one transaction skipped its records

**Found by.** A developer, while fixing [N540](bug-N540-rename-to-a-name-dropped-in-the-transaction.md).

**How it showed.** With no writer up, `ALTER TABLE c RENAME TO b; ALTER TABLE fresh RENAME TO c; DROP TABLE b` committed. `fresh`, on the topic of `c`, then had 1 of 4 records.

**Cause and fix.** As in N540: the drop stores `DroppedRecords` under `c` after the rename has looked for them.

**Test.** `TableHistoryTest.keepsTheStartOfATableThatIsSwappedBeforeItsFirstPosition`, in which no writer runs. It fails on the earlier code without the first fix.

**Retest** (independent model tester, sources). Of 70 generated transactions, four were wrong (N575). It also found N576 and N577.
