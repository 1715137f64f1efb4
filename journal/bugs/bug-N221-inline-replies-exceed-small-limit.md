# N221: behind combiners, a `GROUP BY` exceeds a small memory limit

**Found by.** An independent model tester, SQL.

**How it showed.** With five query nodes, `query.max_fan_out=4` and a limit of 48 MiB, 4 of 14 aggregations of two-row groups failed with `53200`.

**Cause.** Combiners and their coordinator accepted 8 and 16 MiB of inline replies under any limit. Those rows grow when decoded, and cannot spill.

**Fix.** Both budgets are at most a 32nd of the query's limit, and at least the 2 MiB of a stage without combiners.

**Test.** `QueryLifecycleTest.boundsInlineRepliesBehindCombinersByTheMemoryLimit` checks the budgets. The tester's 14 statements answered in one run on five nodes.

**Cost.** Under a limit below 512 MiB, more outputs are fetched by a separate call.
