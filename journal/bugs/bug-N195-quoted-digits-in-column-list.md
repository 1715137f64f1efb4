# N195: a quoted name of digits hides a column list from the funnel chart

**Found by.** An independent model tester, query execution and import, in the fix of N178.

**How it showed.** With `x(users, level, "2027")`, a running total was accumulated twice.

**Cause.** The name was taken for a number after its quotes were removed.

**Fix.** The check reads the tokens with their quotes.

**Test.** `ConsoleTest.funnelChartIgnoresWindowsThatDoNotComputeTheCount`.

**Cost.** None.

**Retest** (independent model tester, clients and connectors). In Chromium, column lists with "2027" (also as the count's name) and "'a" are
drawn correctly. Among 21 funnel queries, three whose step alias has no AS were accumulated twice (N206, not caused by this fix).
