# N750: writing the cache manifest ended a query node with many dictionaries

**Found by** an independent model tester.

**How it showed.** After scans of 130 text columns with 3 MB of distinct values each, a node of 4 GiB exited with `OutOfMemoryError` at its next manifest. Release 53112ab3 does the same.

**Cause.** Each stored dictionary was limited to 8 MiB, but their sum was not, and encoding the manifest takes almost four times its size in the heap.

**Fix.** `ManifestBudget` limits the dictionaries of all tables to 1/24 of the heap as JSON, including those of tables that still wait to be restored. A column's dictionaries are kept or omitted together.
As before, blocks with codes are restored only with their dictionaries. A starting node deletes a manifest over an eighth of its heap, or over 1 GiB, without reading it. The format is unchanged.

**Test.** `DictionaryBudgetTest`: `omitsDictionariesThatExceedTheManifestBudget`, `discardsAManifestThatIsTooLargeForTheHeap`.

**Cost.** After a restart, the columns beyond the budget are fetched again; tables are charged in no particular order. A node with an oversized manifest starts cold once.

**Retest** (independent model tester, cache). 1,767 answers across five restarts past the budget equaled a model. An oversized manifest is discarded.
