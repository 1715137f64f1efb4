# WA21: the console turns NULL into a value

**Found by.** An independent model tester.

**How it showed.** An export of one text column had `""` for both NULL and empty text. With the Step role, a `ROLLUP` total was
drawn as the first step.

**Cause.** C24's fix quoted a lone NULL to avoid a blank line. The step sort read NULL as 0.

**Fix.** No spelling of a lone NULL suits every reader: PostgreSQL reads a blank line as NULL, and pandas skips it. So a single
text column with a NULL is exported with a `row_number` column. Rows with a NULL step are omitted, as those with a NULL level are.

**Test.** `ConsoleTest.exportsASingleNullDifferentlyFromEmptyText`, `FunnelChartTest.funnelChartDrawsNoRollupTotalAsAStep`.

**Cost.** That export has a second column.

**Retest** (independent model tester, sources, console and access). The export keeps NULL apart from empty text. The check of the chart was inconclusive.
