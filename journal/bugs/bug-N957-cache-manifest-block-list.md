# N957: a node with many cached blocks always started cold

- **Found by:** an independent model tester who read the fix of [N750](bug-N750-cache-manifest-dictionaries.md). The developer confirmed it with a test.
- **How it showed:** The node wrote a manifest of over an eighth of its heap, and discarded it with the whole disk tier at the next start. Encoding a manifest of twice that size could exhaust the heap.
- **Cause:** `ManifestBudget` counted only dictionaries, not the list of blocks.
- **Fix:** The file sets of all tables get half of the manifest's limit, measured as JSON. A set is listed whole or omitted, and a start deletes the files of omitted ones. The format is unchanged.
- **Test:** `CacheHeapTest.restoresPartOfADiskTierWhoseBlockListExceedsTheManifestBudget`.
- **Cost:** Each set is encoded once more every 30 s. Sets beyond the budget, about 400,000 blocks for each GiB of heap, are fetched again after a restart; they are chosen in no particular order.

**Retest** (independent model tester, memory). Of 602,208 block files, the manifest listed 451,656 within its budget, and exactly those remained. All 196 answers after four restarts were right. Deleting the omitted files delayed the start by 20 to 30 s.
