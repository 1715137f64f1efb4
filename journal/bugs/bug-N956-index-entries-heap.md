# N956: the entries of adaptive indexes had no heap bound

- **Found by:** the developer of [N136](bug-N136-names-of-indexes.md), by reading. A test confirmed it.
- **How it showed:** With a heap setting of 2 MiB, the cache kept all 2,000 indexes of 64 bytes, whose names alone took 4 MB.
- **Cause:** Only the sizes of the two tiers bounded the entries. A tiny index is charged a few hundred bytes of native memory or 4 KiB of disk, and keeps an entry and a name on the heap.
- **Fix:** Every 5 s, the least requested indexes beyond a sixteenth of the heap are dropped from both tiers. An entry counts as 512 bytes, and each distinct name once, at its estimated size.
- **Test:** `CacheHeapTest.dropsTheLeastUsedIndexesBeyondTheHeapBudget`.
- **On a cluster:** About 6,000 statements with ten new `NOT LIKE` patterns each ran four times, with a heap of 793 MiB. Before the fix, the entries grew to 55,624 and the live heap to 176 MB; with it, they stayed near 14,000 and 88 MB. Every count was right.
- **Cost:** One more pass over the entries in each round. Each GiB of heap keeps up to 130,000 indexes; a dropped one is built again when needed.
- **Limit:** The entries of columns, one for each segment and column, got their bound with [N970](bug-N970-heap-of-cached-columns.md).

**Retest** (independent model tester, cache). 13,555 statements of 8 clients with a heap of 256 MiB all had right answers while indexes were dropped. Column entries still had no bound: N970.
