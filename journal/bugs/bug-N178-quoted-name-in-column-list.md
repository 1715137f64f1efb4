# N178: a running total in a column list with a quoted name is accumulated twice

**Found by.** An independent model tester, clients and connectors, in the fix of N129.

**How it showed.** With `x(users, level, "share of all")`, the chart drew 55, 20, 5 for 35, 15, 5.

**Cause.** The tokens were joined with spaces before they were matched.

**Fix.** They are matched one by one.

**Test.** `ConsoleTest.funnelChartIgnoresWindowsThatDoNotComputeTheCount`.

**Cost.** None.

**Retest** (independent model tester, query execution). The original query and five other quoted names draw 35, 15, 5, but a name of only digits is
still accumulated twice (N195).
