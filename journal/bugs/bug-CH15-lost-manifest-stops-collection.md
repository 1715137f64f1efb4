# CH15: one lost manifest stopped garbage collection for all tables

- **Found by:** an independent model tester.
- **How it showed:** After a manifest was lost and its table dropped, no replaced or truncated file of any table was deleted.
- **Cause:** Each round read the dropped table's manifests and threw. Orphan collection and the freeing of a full store did the same.
- **Fix:** The files of a removed manifest that cannot be read are left to orphan collection. A stored table with an unreadable manifest keeps only its own orphans.
- **Test:** `LostManifestTest`.
- **Cost:** None.

**Retest** (independent model tester, restore and upgrade). Only read; no way to delete a needed file was seen.
