# N113: a small aggregation over many scans fails with 53200

**Found by.** An independent model tester, query execution, in the fix of N106.

**How it showed.** `GROUP BY` over a union of 31 scans and a constant failed on an idle cluster; with a 64 MiB limit, six scans did.

**Cause.** All scans streamed at once, and their buffers cannot spill.

**Fix.** Below an operator that may spill, only a query's first scan streams.

**Test.** `DistributedQueryTest.aggregatesAUnionOfManyScansWithinTheQueryLimit`, with sixteen scans and 128 MiB; twelve passed without the fix too.

**Cost.** Workers hold the output of the other scans, on disk if it is large (N106).

**Limit.** The first version of the test had 64 MiB, and failed with the fix too: twelve concurrent scans and one stream need more. Before N106
such statements passed three times of four. The tester's statements pass with 64 MiB.
