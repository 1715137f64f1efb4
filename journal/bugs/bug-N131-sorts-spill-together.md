# N131: a sort that is alone fails with 53200 instead of spilling

**Found by.** A lead of an independent model tester, which the developer reproduced.

**How it showed.** `ORDER BY ... OFFSET 50000 LIMIT 9000` over wide rows sometimes failed at a limit of 48 to 64 MiB, and in four of four runs at 40 MiB.

**Cause.** Spilling a run copies it. All sorts of a query spilled when it reached 60% of its limit, and together needed up to twice that. A task that
combined its sorted rows also counted them twice. The same mistake was elsewhere: a hash table could double just below the threshold, and every
spilled run kept an extent reserved, so enough runs exceeded any limit.

**Fix.** A sort reserves its copy as it collects rows. Sorts and hash tables count the pending reservation when they decide to spill. Combined rows
are released as they are read. Runs are merged in several levels if their extents do not fit together.

**Test.** `DistributedQueryTest.aggregatesAUnionOfManyScansWithinTheQueryLimit`, `ExternalSortTest`.

**Cost.** Concurrent sorts spill earlier. Each further merge level writes the rows once more, and its disk space is freed only when the sort ends.

**Retest** (independent model tester, query execution). Spilled sorts of evenly wide rows matched PostgreSQL 15 at a 16 MiB limit and eight at once,
but one whose few wide rows sort together ended query nodes (N179).
