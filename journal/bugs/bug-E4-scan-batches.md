# E4: a scan copies thousands of wide rows to the heap at once

**Found by.** The developer, by reading, while looking for the same mistake elsewhere.

**How it showed.** One key with 500 rows of 100 KB gave a batch of 50 MB; at the record limit a batch could take 2 GiB.

**Cause.** `RowStream` sized batches by a file's mean width and never divided a run. `ExpressionFilter` always decoded 4,096 rows.

**Fix.** Both divide their rows by the exact text bytes in the cached blocks, into parts of at most 6 MiB.

**Test.** `KernelFallbackTest.boundsTheBytesOfBatchesWithinOneRunOfWideText`.

**Cost.** Two offset reads for each row range and text column. Output text columns are acquired even if the remaining conditions reject the whole
batch.

**Retest** (independent model tester, query memory). Ten lookups, aggregations and windows over 900,000 rows, of which 900 rows of one key had 384 KB
each, matched DuckDB in three rounds.
