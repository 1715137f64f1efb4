# A28: EXPLAIN ANALYZE printed figures that nothing counted

- **Found by:** an independent model tester, before the last round.
- **How it showed:** Pruned partitions and bytes were always 0.
- **Cause:** No scan added to those counters.
- **Fix:** The counters and their text are removed.
- **Test:** `CatalogBrowsingTest`.
- **Cost:** The `Pruned:` line has two fields fewer.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A28.
