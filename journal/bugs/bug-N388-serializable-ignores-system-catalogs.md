# N388: SERIALIZABLE did not check reads of the system catalogs

- **Found by:** an independent model tester.
- **How it showed:** A transaction saw in `information_schema.tables` that a table was absent, and inserted a row. Another session created that table meanwhile, as a copy without the row. Both committed, which no serial order allows.
- **Cause:** Only tables and views that a query named were recorded as read.
- **Fix:** A transaction records that it has listed tables or views, or resolved a name to an OID. Under `SERIALIZABLE`, its commit requires the same table and view definitions as its snapshot.
- **Test:** `TransactionBindingTest.failsIfANameStandsForSomethingElse`, `commitsItsOwnDefinitionsAfterListingRelations`.
- **Cost:** Such a transaction, if it changes anything, fails with `40001` beside any table or view DDL, even unrelated DDL.
- **Limit:** Reads of users and grants are not recorded.

**Retest** (independent model tester, late fixes). Eleven reads of the catalog gave `40001` beside `CREATE TABLE`, and committed without it.
