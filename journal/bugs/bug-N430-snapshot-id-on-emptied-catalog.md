# N430: `SET snapshot_id` on an emptied catalog said that the snapshot does not exist

- **Found by:** an independent model tester of the fix for LS10.
- **How it showed:** `22023` instead of the `58030` that asks for the restore.
- **Cause:** The check for an emptied catalog ran only when a name was resolved. `SET` also compared the id by itself.
- **Fix:** `openSnapshot` runs that check before it reports an unknown id, and `SET` relies on it.
- **Test:** `EmptiedCatalogCheckTest`.
- **Cost:** None.
