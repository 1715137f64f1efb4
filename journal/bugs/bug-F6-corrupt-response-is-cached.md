# F6: one corrupt S3 response is cached

**Found by.** Independent model tester, storage.

**How it showed.** A column failed with XX001 for as long as it was watched.

**Cause.** The reader kept a dictionary before checking it. The page cache of level-0 files had the same fault for any range.

**Fix.** Dictionaries are decoded before they are kept, and a reader that has met corrupt bytes is opened again.

**Test.** `CorruptResponseTest`.

**Cost.** A dictionary of at most 1 MiB is decoded on the thread that fetched it. The statement that gets the corrupt response
still fails.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of F6.
