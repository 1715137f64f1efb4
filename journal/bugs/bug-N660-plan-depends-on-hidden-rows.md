# N660: a restricted user's plan depends on the rows that a view hides

**Found by.** The model developer of the fix of [N392](bug-N392-scan-counts-reveal-hidden-values.md)'s remainder, by reading.

**How it showed.** After 100,000 hidden rows were added, `EXPLAIN` of a grouping on the view gained stages for a hot bucket, and that of a join with
a subquery of `LIMIT 3000` changed its join order. The user chooses that limit, so a binary search estimates the table's row count.

**Cause.** The planner uses the row counts and the shard layout of the whole table.

**Fix.** For a statement on a view of ungranted tables, `EXPLAIN` prints one line instead of the plan. That also replaces the masked constants of [SE3](bug-SE3-explain-prints-subquery-value.md).
Rejected: printing a plan for neutral statistics. It would not be the plan that runs, and each new use of statistics would leak again.

**Test.** `HiddenValueTest.explainsAQueryIndependentlyOfHiddenRows`.

**Cost.** Such a user needs someone who may read the tables to explain a statement. The order of unsorted rows, and whether a statement fits its memory limit, still depend on the plan.

**Retest** (independent model tester, storage and SQL). Seven forms of `EXPLAIN` omit the plan; a granted table keeps it.
