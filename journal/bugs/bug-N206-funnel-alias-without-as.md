# N206: the funnel chart accumulated cumulative counts if an alias had no `AS`

**Found by.** An independent model tester, clients and connectors.

**How it showed.** `SELECT 1 level, count(*) ... WHERE level >= 1 UNION ALL ...` drew 4,903 users instead of 2,948.

**Cause.** Only `AS level` counted as a new definition of the level, and `coalesce(f.level, 0) >= s.level` not as a range join.

**Fix.** Both do. The chart still reads the statement by its tokens (N110).

**Test.** `ConsoleTest.funnelChartAccumulatesLevelsExactlyOnce`.

**Cost.** None.

**Retest** (independent model tester, query execution). The finder's three statements draw the right counts in Chromium (on another table).
A bare alias as in 'least(level, 3) level' now needs a click on Accumulate, as the form with AS already did.
