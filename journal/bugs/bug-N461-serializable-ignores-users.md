# N461: SERIALIZABLE did not check reads of users and grants

- **Found by:** a model developer, by reading.
- **How it showed:** A transaction listed `pg_roles`, another created a user, and the first then committed a change that depended on the list. Above `READ COMMITTED`, two reads of `system.users` or `system.grants` could differ.
- **Cause:** These tables read the latest accounts instead of the transaction's snapshot, and recorded no read.
- **The same mistake elsewhere:** A skipped `DROP USER IF EXISTS`, the grants that select a restricted user's list of tables, and `system.snapshots` recorded no read either.
- **Fix:** Accounts come from the snapshot in which the statement is bound. The commit of a `SERIALIZABLE` transaction compares those that it has read with the latest ones, in the fenced batch. Authorization still uses the latest account.
- **Test:** `TransactionBindingTest.failsIfANameStandsForSomethingElse`, `readsUsersAndGrantsFromItsSnapshot`, `failsIfAGrantChangesTheTablesThatItsUserHasListed`.
- **Cost:** After a listing, a change to any user is a conflict, even a new password.

**Retest** (independent model tester, sessions). Reads of roles and privileges gave `40001` after a concurrent change. It found N502, and the regression N500.
