# N393: a descending top list over the funnels of a hot key exceeds a small memory limit

**Found by.** A model tester's [comparison of scans](../design/scan-comparison.md).

**How it showed.** With `query.max_memory=48MiB` and 700,000 items of one user, the ascending list answers and the descending one then fails with `53200`. Both answer with 437,500 items, and the descending one did as the first query.

**Cause.** Not traced. The earlier guess was the coordinator's bounds, but in the test the error is the reply of a task.

**Fix.** None yet.

**Test.** `HotKeyTopListTest`, expected to fail.
