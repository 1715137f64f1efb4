# N311: DROP COLUMN dropped a column that had just taken the name

- **Found by:** a model reviewer, by reading; reproduced by the model that fixed it.
- **How it showed:** A transaction ran `DROP COLUMN a`. Another session renamed `a` to `c` and `b` to `a`. The commit dropped the former `b`.
- **Cause:** Only the table's id was recorded.
- **Fix:** `DROP COLUMN`, `RENAME COLUMN` and `ALTER COLUMN` record the field id; see SE5.
- **Test:** `TransactionBindingTest.failsIfANameStandsForSomethingElse`, `GeneratedHistoryTest`.
- **Cost:** None.
