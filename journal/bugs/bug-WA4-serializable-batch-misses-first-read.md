# WA4: SERIALIZABLE allowed write skew in a pipeline

- **Found by:** an independent model tester.
- **How it showed:** Two pipelines without `BEGIN` each read a table and wrote another, and both committed.
- **Cause:** The first statement is bound at Parse, before its transaction exists, and its execution reuses that binding. Its reads were never recorded.
- **Fix:** A statement collects its reads in a `ReadSet` of its own, which the transaction adopts when the statement joins it.
- **Test:** `TransactionBindingTest.checksTheReadsOfTheFirstStatementOfASerializableBatch`.
- **Cost:** None.

**Retest** (independent model tester, transactions). Only the reproduction was run again, and passed.
