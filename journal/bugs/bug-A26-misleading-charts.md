# A26: funnels and lines misstate the result

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** Only the first group was drawn, cumulative steps were summed again, an unreached last step was
missing, a one-row result was misread, and lines bridged gaps and NULLs.

**Cause.** The funnel took every integer label for a level of `window_funnel`, and a series was one polyline.

**Fix.** `funnels.js` finds the step, count and group columns. It accumulates only the value of `window_funnel`, whose
arguments give the step count; a checkbox shows and switches that reading. Lines break at NULLs and missing x values.

**Test.** `ConsoleTest`: `funnelChartDrawsEveryGroupAndUnreachedSteps`, `funnelChartKeepsCumulativeCounts`,
`lineBreaksAtNullsAndMissingMonths`.

**Cost.** The level column is found from the tokens of the SQL text, not from its plan. Irregular x values give points
with few lines.

**Retest.** A new independent model tester (clients) found N41.
