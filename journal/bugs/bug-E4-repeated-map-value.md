# E4: records that share a long map value end every writer

**Found by.** Two independent model testers, ingest and storage.

**How it showed.** 200,000 records with one 8 KB stack trace, beside distinct values, caused `OutOfMemoryError` in each checkpoint
or merge.

**Cause.** Sizes were estimated from a dictionary's mean entry. Once the file's dictionary was full, the writer decoded all map
values at once. A long bucket key was decoded likewise.

**Fix.** Sizes add up the entries that are used. Map entries and sort keys stay encoded until their page is written. A file
records the row width of its densest 16 MiB, up to 32 times the mean, by which query nodes size cache segments.

**Test.** `WideTextTest`.

**Cost.** One pass over the codes for each estimate; not measured. Files with a run of wide rows become more cache segments.

**Second fix.** Segments were still cut by row count, so gigabytes of text in a few adjacent rows went into one. Pages have bounded
text, so the parts of a wide file now get equal shares of rows and pages together. Lookups in such a file use these parts, and
estimate a direct page read from the row counts of its pages. `KernelFallbackTest.readsFewVeryWideAdjacentRowsInBoundedRequests`
replaces a test that expected an uncapped width, which would have divided its file into 60,000 segments.

**Its cost.** The disk cache starts cold once. A first lookup in a file whose width times row count passes 1 GiB loads the row order
of its whole shard; not measured.

**Third fix.** Files of 48cf409 record only their mean width until they are merged, so their segments cannot be cut well. Reads now use the
stored sizes of the pages, which every file's index has. A load whose pages exceed its reservation by 8 MiB fetches them in windows, twice for text.
Streamed scans, streamed columns and the sample of a column's width divide their requests likewise. A streamed column that copies over 16 MiB
for one batch reserves it, and so answers or fails with `53200` or `53000`. `KernelFallbackTest.dividesAWideRunInAFileThatRecordsItsMeanWidth`
shows a lookup and a streamed scan. No file of 48cf409 was read on a real node.

**Retest** (independent model tester, query memory). Maps of 80,000 keys, bucket and partition keys of 300 KB, 640 KB texts and a repeated 6 KB map
value were ingested and read correctly with compaction running; one wide row still ends a query node in a row source or a window function (N66).
