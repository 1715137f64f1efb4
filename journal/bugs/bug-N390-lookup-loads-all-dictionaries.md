# N390: a lookup in many wide files ends a query node

**Found by.** An independent model tester, on the fixes of CH9 and CH10.

**How it showed.** A lookup of 90 rows in 100 level-0 files with 250 columns of 2,000 characters ended an idle query node of 4 GiB with `OutOfMemoryError`, on 53112ab3 too.

**Cause.** A fetch referenced the decoded dictionaries of its files, and only pages were measured. Open readers kept every dictionary and
level-0 page, and were weighed only every 5 s. A result of one row kept its file's whole dictionary, and results of several files copied all of them.

**Fix.**

- A query node has one `DictionaryCache`, which evicts as it loads. Fetched rows keep the compressed form, whose size the footer gives, and decode it on use.
- Reads of a few rows measure uncached dictionaries with their pages, divide their columns as well as their rows, and keep only the entries that they use.
- A segment load fetches its columns in groups and reserves their dictionaries. Lookups share a segment among at most 64 files.
- A streamed scan accounts for its file's dictionaries, and does not read ahead into a file with large ones.
- The page cache of a level-0 file is weighed as it grows.

Soft references were rejected: they would fill the heap and be cleared by full collections. Counting cached dictionaries too would have made warm
lookups read in windows. A read can therefore keep compressed dictionaries that the cache has just evicted, until it has decoded them.

**Cost.** A cached dictionary takes its compressed size too. A cold lookup with over 16 MiB of dictionaries makes its requests in turn.
Each load measures its pages first.

**Test.** `LookupHeapTest`. On a node of 4 GiB, with 50 days of 40 text columns in 100 files of 1.1 GB, eight concurrent lookups ended the earlier
build, and so did eight aggregates of one key. Now they answer, and so do 40 lookups at once, in up to 58 s on a busy machine.
The first data set did not show the bug, because its writer had given up the dictionaries.

**Retest** (independent model tester, memory). 1,943 random statements matched DuckDB. Eight cold lookups over 250 long text columns end the earlier build; this one stays up, but they passed the tester's timeout of 25 s.
