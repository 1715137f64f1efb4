# SE5: a view or grant gained columns and tables at COMMIT

- **Found by:** an independent model tester.
- **How it showed:** `CREATE VIEW ... SELECT *` or `GRANT ON ALL TABLES` in a transaction covered a column or table that another session added before the commit.
- **Cause:** The commit applies the statements again, and only the ids of altered and dropped objects were compared.
- **Fix:** Each statement records all that it binds after the transaction's earlier DDL: a view's sources with their columns, the view that it replaces, the relations of `ALL TABLES`, and named columns. Every later application must bind nothing else, or fails with `40001`. The transaction's own views are numbered relatively, so another session's new view is no conflict.
- **Test:** `TransactionBindingTest.failsIfANameStandsForSomethingElse`, `commitsItsOwnViewsAndUsersBesideUnrelatedDefinitions`.
- **Cost:** Such a transaction must be retried after any change to the columns of a source, even one that its view does not use.

**Retest** (independent model tester, transactions). The reproduction and further grants and views passed.
