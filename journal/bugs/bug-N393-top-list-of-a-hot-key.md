# N393: a descending top list over the funnels of a hot key exceeds a small memory limit

**Found by.** A model tester's [comparison of scans](../design/scan-comparison.md).

**How it showed.** With `query.max_memory=48MiB` and 700,000 items of one user, the ascending list answers and the descending one then fails with `53200`. Both answer with 437,500 items, and the descending one did as the first query.

**Cause.** Partly traced. A task's hash aggregation of partial sums is refused when the query holds 47.9 MiB on its node, in a pass that does not divide its input further.
What holds the rest was not measured. The earlier guess was the coordinator's bounds.

**Fix.** None yet.

**Test.** `HotKeyTopListTest`, expected to fail.
