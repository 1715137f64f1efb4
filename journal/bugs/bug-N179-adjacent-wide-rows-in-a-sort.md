# N179: a spilled sort of adjacent wide rows ended query nodes

- **Found by:** an independent model tester, retest of the query fixes. It is a gap in the fix of N131.
- **Symptom:** In a table of 400,000 rows, 1% had a text of 640 KB. A sort that made those rows adjacent exhausted the heap of two of three query nodes.
- **Cause:** The row count of a run's extents, and the memory reserved for them, came from the mean row width. An extent of 16 MiB counted as 256 KiB, and the merge loaded one for each of dozens of runs.
- **Fix:** Each extent is measured, with the dictionary entries that it uses, and halved while it is too large. A run reserves the size of its largest extent.
- **Test:** `ExternalSortTest.sortsWideRowsThatAreAdjacentInSortOrder`.
- **Cost:** One more pass over the variable-width columns of spilled rows, and more merge levels for wide rows; not measured.

**Retest** (independent model tester, query execution). The original script ended no node, and of 78 sorts of wide texts, maps, arrays and NULLs at
limits of 16 to 64 MiB none returned a wrong row; five that built wide arrays failed with 53200 at 16 MiB.
