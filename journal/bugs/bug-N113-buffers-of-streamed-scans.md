# N113: a small aggregation over many scans fails with 53200

**Found by.** An independent model tester, query execution, in the fix of N106.

**How it showed.** `GROUP BY` over a union of 31 scans and a constant failed on an idle cluster; with a 64 MiB limit, six scans did.

**Cause.** All scans streamed at once, and their buffers cannot spill.

**Fix.** Below an operator that may spill, only a query's first scan streams.

**Test.** `DistributedQueryTest.aggregatesAUnionOfManyScansWithinTheQueryLimit`, with 16 and 24 scans and 32 MiB.

**Cost.** Workers hold the output of the other scans, on disk if it is large (N106).

**Second fix.** Twelve scans still failed with 64 MiB: always without `GROUP BY`, and depending on timing with it. Every stage ran at once,
and each had pages of 4 MiB whatever the limit. Now the limit determines the page size, the number of concurrent stages and the drivers of a task.
Further streamed stages start when they are read, and replies carry few rows once memory is scarce.

**Its cost.** Below 256 MiB, pages are smaller. A query with more independent stages than one for each 64 MiB of its limit runs them in turn, and
a task uses at most one core for each 32 MiB.

**Margin.** The peak reservation of 15 statements, those of `DistributedQueryTest.spillsIntermediateResultsThatExceedTheQueryLimit` among them, was
recorded in an instrumented build with two nodes. Before this fix and that of N131, they reached 93% of 64 MiB and one failed; with 40 MiB three failed.
Afterward none passed 63%, close to the 60% at which operators spill: with 64 MiB and 2 cores, and with 48 or 256 MiB, 16 cores and four times the wide rows.

**Retest** (independent model tester, query execution). Grouped unions of 16 scans at 128 MiB and 64 at the default limit pass, while 31 scans can
still fail at 48 to 96 MiB, and an ungrouped aggregate or a top-N over the passing unions fails with 53200 (N154).

**Retest** (independent model tester, query execution). Unions of up to 25 scans matched PostgreSQL 15 with limits of 16 and 64 MiB, and timeouts and
killed workers caused no hang, wrong row or leaked reservation.
