# N225: a pivot over a large `CASE` column raised errors of excluded rows

**Found by.** An independent model tester, retest of the query fixes, in the fix of N200.

**How it showed.** Six sums over a subquery with a `CASE` of 60 branches failed with `22012` for rows that their guards exclude. Three other
statements took 14 to 18 times as long.

**Cause.** The planner projects all of a subquery's columns once one has over 200 nodes. Only the worker's inlining made them lazy again,
and N200's bound stopped it.

**Fix.** Results of up to 20,000 nodes are always inlined. That left larger ones failing, so the planner now projects only the operands that cannot fail, and leaves
the calls that can fail to the column's readers.

**Test.** `StatementComparisonTest`: `keepsTheGuardsOfAPivotOverALargeCaseColumn`, `keepsTheGuardsOfAPivotThatIsTooLargeToInline`, `keepsTheGuardsOfALargeDividend`.

**Cost.** Each reader repeats those calls, as it does for a subquery without a large column.

**Open.** A column whose calls that can fail have over 200 nodes by themselves is projected whole, because inlining it is exponential in a chain of subqueries (N200).
A whole fix needs columns that the engine evaluates lazily. Expected failure: `keepsTheGuardsOfAColumnWithManyCallsThatCanFail`.

**Retest** (independent model tester, scans and memory). On 5e9c6bc7, with only the first fix, the finder's statement and 69 of its 72 generated ones equal
PostgreSQL. The other 3 (sum FILTER over a large CASE divided by n) fail with 22012, as on 978b5145. a tester's script was not rerun.

**Retest** (independent model tester, planner). About 13,400 generated statements gave no wrong row against PostgreSQL, and none raised an error of a hidden row.
