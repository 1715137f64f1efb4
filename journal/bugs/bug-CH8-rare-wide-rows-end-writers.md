# CH8: rare rows with long text end every writer

**Found by.** An independent model tester.

**How it showed.** One row in 200 had a rare `partition_by` value and 290 KB of text. The merge to level 2 ended the writer with
`OutOfMemoryError`, and again after each restart.

**Cause.** `PartitionIndexBuilder` estimated the indexed rows from each column's mean width. The partition column itself was not counted at all.

**Fix.** The builder counts the bytes of each page's rows as it gathers them, and gives a column up at 48 MiB. If the partition values alone
exceed that, it indexes half as many rows.

**Test.** `MergeHeapTest` with `RARE_WIDE_ROWS` and `RARE_WIDE_PARTITION_VALUES`.

**Cost.** A column that is given up has been decoded in part for nothing. Queries read it from the file's pages.

**Retest** (independent model tester, memory). Rows of 300 KB, partition values of 100 KB and keys of 200 KB merged with right answers.
