# WA1: DELETE reported rows and deleted none

- **Found by:** an independent model tester.
- **How it showed:** With a key or time column named `session_user` or `current_timestamp`, `DELETE 5` left all rows.
- **Cause:** The select list of the row ids had unquoted names, which called the functions. The commit accepted any number of missing rows, because a concurrent deletion may remove them.
- **Fix:** The names are quoted. The commit records which selected ids it finds, in stored, inserted and rejected rows. It searches the snapshots of the selection for the others: a row found there was removed by a later commit. Any other id fails the commit with `XX000`, or with `40001` if that snapshot has expired.
- **Test:** `OwnChangesTest.deletesByColumnsThatAreNamedLikeFunctions`; `RowWriterTest.failsIfASelectedRowWasNeverInTheTable`, `acceptsSelectedRowsThatAnEarlierCommitRemoved`.
- **Cost:** A second search of the id columns, only if selected rows are missing.

The first attempt passed a quoted parser position to the identifier, which Calcite ignores: it reads the components' positions. Accepting missing rows after any deleting commit would have been cheaper, but proves nothing on a table with retention.

**Retest** (independent model tester, transactions). Only the reproduction was run again, and passed.
