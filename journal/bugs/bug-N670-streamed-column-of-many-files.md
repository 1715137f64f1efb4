# N670: a streamed column held pages of all files of its segment

**Found by.** An independent model tester, by reading.

**How it showed.** One scan of a segment of 64 files held 49 MB, and that grew with the file count. No node was seen to end: eight scans of 120 such files answered on a heap of 458 MiB.

**Cause.** `StreamedColumn.readValues` requested a window of up to 8 MiB from every file at once, before accounting for any, and each cursor kept its window and a decoded page.
A query's own batches are never refused.

**Fix.** The windows of over four cursors share 16 MiB, and 16 are requested at a time. Above 32 MiB, a cursor releases its pages after each read. Decoding them again
uses up the row budget, after which the column is loaded into the cache.

**Cost.** Segments of many files take more requests, and those above the limit decode pages again.

**Test.** `StreamedColumnTest.holdsThePagesOfOnlySomeOfManyFiles`.

**Retest** (independent model tester, scans). 30 scans of wide text in 70 files equaled DuckDB's. Heap and speed were not measured.
