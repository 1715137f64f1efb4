# N430: `SET snapshot_id` on an emptied catalog said that the snapshot does not exist

- **Found by:** an independent model tester of the fix for LS10.
- **How it showed:** `22023` instead of the `58030` that asks for the restore.
- **Cause:** The check for an emptied catalog ran only when a name was resolved. `SET` also compared the id by itself.
- **Fix:** `openSnapshot` runs that check before it reports an unknown id, and `SET` relies on it.
- **Test:** `EmptiedCatalogCheckTest`.
- **Open transactions:** The tester also saw `22023` in a transaction that was open before the catalog was emptied, and at its `COMMIT`. A model developer ran 18 such cases on the real programs after the fix, at two isolation levels: each failure was `58030`.
- **Cost:** None.
