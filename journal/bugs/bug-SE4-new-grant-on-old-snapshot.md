# SE4: a later grant exposed removed data in an old snapshot

- **Found by:** an independent model tester.
- **How it showed:** A restricted user's `REPEATABLE READ` began before a `DROP COLUMN` or `DELETE` and the grant that followed, and read the removed values.
- **Cause:** The latest grants were paired with the transaction's snapshot.
- **Fix:** A restricted user needs the grant both now and in that snapshot, also in system tables. Reading a relation that was granted later is `40001`.
- **Test:** `TransactionBindingTest.showsARestrictedUserNothingThatWasRemovedAfterItsSnapshot`.
- **Cost:** A new grant reaches such a user only in the next transaction. A `REVOKE` still applies at once.

**Retest** (independent model tester, transactions). The reproduction and further grants and views passed.
