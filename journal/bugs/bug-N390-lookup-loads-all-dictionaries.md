# N390: a lookup in many wide files ends a query node

**Found by.** An independent model tester, on the fixes of CH9 and CH10.

**How it showed.** A lookup of 90 rows in 100 level-0 files with 250 columns of 2,000 characters ended an idle query node of 4 GiB with `OutOfMemoryError`, on 53112ab3 too.

**Cause.** By reading: a fetch references the decoded dictionaries of its file, and `PendingValues` measures only pages and selected values. The dictionaries of all files are thus loaded at once and reserved nowhere.

**Fix.** None yet.

**Test.** `LookupHeapTest`, expected to fail. It passes if each column has one value.
