# N110: the funnel chart does not accumulate a count that a condition names

**Found by.** An independent model tester, query execution, in the fix of N101.

**How it showed.** With `WHERE users > 0` and a running total, 10, 20 and 5 users were drawn instead of 35, 25 and 5.

**Cause.** A name after `WHERE` or `WHEN` counted as an alias, and a name in a column list did not.

**Fix.** An alias must end a select item or a column list.

**Test.** `ConsoleTest.funnelChartIgnoresWindowsThatDoNotComputeTheCount`.

**Cost.** None.

**Limit.** This is the third correction of one rule that reads the SQL text. A count that is renamed beside a running total
(`n AS users, sum(n) OVER ...`) still needs the **Accumulate** checkbox. Only the planner knows which column is a plain count.

**Retest** (independent model tester, clients and connectors). Counts named in WHERE, CASE and ORDER BY were drawn correctly, but a name first in a
column list, a name last in a function's arguments and a join that fills empty levels gave wrong steps (N129).

**Closed** by [funnel-chart-roles.md](../design/funnel-chart-roles.md), which deletes the analysis of SQL text.
