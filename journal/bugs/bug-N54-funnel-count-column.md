# N54: the funnel chart labels counts per level "Reached step"

**Found by.** An independent model tester, clients and connectors, in the fix of N41.

**How it showed.** With a running total as a third column, a named window, or `max(level) AS level`, 10, 20 and 5 users were drawn
instead of 35, 25 and 5.

**Cause.** Any such window in the text turned accumulation off, although the chart drew the plain count.

**Fix.** Windows are ignored if only `count` defines the drawn column, and `max` keeps a level. Counts that rise with the level are never
labelled "Reached step".

**Test.** `ConsoleTest.funnelChartIgnoresWindowsThatDoNotComputeTheCount`.

**Cost.** None.

**Retest** (independent model tester, clients and connectors). In Chromium, plain counts beside running totals were drawn rightly, but a running total
that shares its name with a plain count is now accumulated twice (N101).
