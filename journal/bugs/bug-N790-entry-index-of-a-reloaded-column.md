# N790: a sparse number column has wrong values after it is loaded again

**Found by.** An independent model tester who looked for the mistake of [N700](bug-N700-covering-index-of-a-reloaded-column.md) in all other cached indexes.

**How it showed.** In a table with a hot key, `sum(abs(amount))` changed from 315760142499 to 315684267921 after an eviction, and stayed wrong. It needs no fault and no concurrency, and 53112ab3 has the same code.

**Cause.** A number column stores offsets from a base, which comes from all input values. A time stripe that is loaded from files also sees other stripes' rows; one that is derived or merged from the cache does not.
The `EntryIndex` of a sparse column copies those offsets, and survived the column under a name without the base or the width.

**Fix.** The name has both. Unlike N700's parts, this is the only index that copies a number column's stored integers, so the encoding was left as it is.

**Test.** `EntryIndexTest`.

**Cost.** The index is built again when a column returns with another base or width.

**Retest** (independent model tester, cache). The original case, and a plain `sum` of a stored column of a merged segment, are wrong on a6341b34 and right with the fix. A change of only the width was not reproduced. By reading, no other cached block depends on a number column's encoding.
