# N136: adaptive indexes keep the literals of their predicates

**Found by.** An independent model tester, load and memory.

**How it showed.** Each `NOT IN` list of 18,000 strings that three statements used left 2.4 MiB on the heap. A 4 GiB node died at list 665.

**Cause.** The cache names a bitmap or a funnel's index by its predicates, and charges 256 bytes for any name.

**Fix.** A predicate of over 1 KiB is named by the SHA-256 of the JSON in which workers receive it.

**Test.** `GrowingDictionaryTest.namesALongListWithoutRetainingItsValues`. After 200 of the tester's lists, 24 MiB are live instead of 509.

**Cost.** Each scan step encodes and hashes such a predicate; not measured. The number of entries got its heap bound in [N956](bug-N956-index-entries-heap.md).

**Retest** (independent model tester, query execution). Forty-four long IN and NOT IN lists that differed in one value, function or column, each run
six times, matched PostgreSQL 15.
