# N200: a chain of projections ended or blocked every query node

**Found by.** An independent model tester, overload and memory.

**How it showed.** Sixteen `WITH` queries that each read the previous column three times ended both query nodes with `OutOfMemoryError`.
With 25, all scan threads spun past the timeout.

**Cause.** Workers inlined all projections above a scan or a funnel into one expression of 3^N nodes. The planner's bounds never saw it.

**Fix.** `Expressions.tryInlineColumns` declines a step that passes a size limit (N225), and the engine runs the remaining projections.

**Test.** `KernelFallbackTest.evaluatesChainedProjectionsWithoutInliningThem`.

**Cost.** An aggregate above such a step runs in the general engine.

**Retest** (independent model tester, query execution). The finder's script passes (depth 25, 0.3 s), and 32 other chains of depth 25 and 90
answer within 1 s. The bound causes N225.
