# WA2: REPEATABLE READ saw half of a commit through a view

- **Found by:** an independent model tester.
- **How it showed:** Another transaction repointed a view and emptied its old table. The reader got 0 rows, from the new view over its old snapshot.
- **Cause:** Views are catalog properties, which have no history, so they came from the latest state.
- **Fix:** The transaction keeps the definitions and properties of its first query, also after its idle timeout releases the snapshot. `SERIALIZABLE` checks at the commit that the views that it read are unchanged. A restricted user gets `40001` for a view that has changed, because that changes what it grants.
- **Test:** `TransactionBindingTest.readsTheViewsOfItsSnapshotEvenAfterAnIdleTimeout`; `GeneratedHistoryTest`.
- **Cost:** An open transaction retains one version of the catalog metadata, most of which it shares with the latest.

**Retest** (independent model tester, transactions). Nested views were right. One of 282 pairs of `SERIALIZABLE` transactions had no serial order, because it read `information_schema`.
