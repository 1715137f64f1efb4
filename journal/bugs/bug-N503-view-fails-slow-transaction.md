# N503: an unrelated CREATE VIEW failed a slow transaction

- **Found by:** an independent model tester, in the fix of OP6.
- **How it showed:** A transaction whose topic creation exceeded `catalog.request_timeout` failed with `58030` if another session created any view meanwhile.
- **Cause:** Every batch read the last view id, so it depended on every new view.
- **Fix:** The id is read before the batch's first `CREATE VIEW` only.
- **Test:** `StatementLifecycleTest.readsNoViewIdInABatchWithoutViews`.
- **Cost:** None. A slow transaction that itself creates a view still depends on that id.
