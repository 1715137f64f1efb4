# N101: the funnel chart accumulates a running total again

**Found by.** An independent model tester, clients and connectors, in the fix of N54.

**How it showed.** 35, 25 and 5 users were drawn as 65, 30 and 5.

**Cause.** A window column passed for a plain count if it was an unaliased `count(*) OVER`, or had an alias without `AS` after a number.

**Fix.** Every occurrence of the column's name that starts no expression is an alias, and a windowed `count` may define the column `count`.

**Test.** `ConsoleTest.funnelChartIgnoresWindowsThatDoNotComputeTheCount`.

**Cost.** None.

**Retest** (independent model tester, query execution). Both reported queries now draw rightly in Chromium, but a plain count that WHERE or CASE
mentions is no longer accumulated (N110).
