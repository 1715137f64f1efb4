# N41: the funnel chart misreads levels

**Found by.** An independent model tester, clients and connectors, in the fix of A26.

**How it showed.** Levels under `level step`, a cast or `coalesce` were not accumulated. Counts that a join on
`f.level >= s.level` had accumulated were summed again.

**Cause.** `findLevelColumn` followed only `name AS name`, and knew only window functions as accumulation.

**Fix.** It follows qualifiers, casts, `coalesce`, `FILTER` and aliases without `AS`, and recognizes a range join of levels.

**Test.** `ConsoleTest.funnelChartAccumulatesLevelsExactlyOnce`.

**Cost.** None. The default of **Accumulate** still comes from the SQL text, so other expressions may need the checkbox.

**Retest** (independent model tester, clients and connectors). Casts, aliases and range joins of levels were charted correctly in Chromium, but a
running-total column, a named window or max(level) left per-level counts labelled as reached (N54).
