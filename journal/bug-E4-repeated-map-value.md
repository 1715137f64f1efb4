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

**Open.** Cache segments are still cut by row count. They can exhaust the heap if gigabytes of text lie in far under a
thirty-second of a file's rows, and files of the earlier version keep their low estimate until they are merged. Cutting by bytes
needs decoded page sizes in the index. `WideTextTest.reportsTheWidthOfFewVeryWideAdjacentRows` is expected to fail.
