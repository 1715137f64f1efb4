# B3: a query that is alone runs out of memory

**Found by.** Independent model tester, as an adopter.

**How it showed.** Distinct counts and windows over a few million unique values failed with `53000` or `53200` on an idle cluster.

**Cause.** The limit applied to each task, held outputs stayed on the heap twice (whole and partitioned), and all hash partitions started at once.

**Fix.** Taken from 451359f: one limit for each query and node, outputs and operators that spill to disk, partitions in waves, and a reserve for
lookups. `53000` now means that other statements hold the memory.

**Test.** `DistributedQueryTest.spillsIntermediateResultsThatExceedTheQueryLimit`, `HeavyStatementsTest`.

**Cost.** The task protocol changed, so all query nodes must be upgraded together. `query.max_memory` covers all tasks of a query on a node. Spill
files can take half of the free disk.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of B3.
