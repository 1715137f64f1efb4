# N129: the funnel chart calls plain counts "Reached step"

**Found by.** An independent model tester, clients and connectors, in the fix of N110.

**How it showed.** Counts per level were drawn unchanged under that label after a join with `generate_series`, or with `sum(users)` beside a
window. A running total that a column list named first was accumulated twice.

**Cause.** The chart took every count that it did not accumulate for one that the query had accumulated. It recognized only the last name of
a column list.

**Fix.** Only sums that the chart computed are labelled "Reached step"; other counts are labelled "Step". A column list is any parenthesis
of names.

**Test.** `ConsoleTest.funnelChartCallsOnlyItsOwnSumsReached`, `funnelChartIgnoresWindowsThatDoNotComputeTheCount`.

**Cost.** None. The first two queries still need a click on **Accumulate** (N110).

**Retest** (independent model tester, clients and connectors). In Chromium none of the 20 original queries labelled a wrong count as reached; of seven
new ones, a column list with a quoted name that has spaces was accumulated twice (N178).
