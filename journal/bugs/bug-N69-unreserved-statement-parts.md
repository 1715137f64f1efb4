# N69: savepoints, repeated predicates and long templates end a query node

**Found by.** Independent model tester, memory.

**How it showed.** 999 savepoints with 1 MB names, a 100,000-element `IN` list in a `WITH` query used 128 times, a 16 MB `to_char` template, or `percentile_cont` with 30,000 fractions over 5,000 groups: `OutOfMemoryError`.

**Cause.** Only the text of the current statement was reserved. An aggregation sized its result batches by the state of its groups alone.

**Fix.** A transaction reserves its savepoints and pending DDL. `PlanMemory` reserves every copy of an expression, also those that pushdown into a union makes.
Templates have a length limit and share their tokens. Arrays of percentiles count toward the size of a result batch, which is reserved.

**Test.** `StatementMemoryTest`: `reservesSavepointsUntilTheyAreRemoved`, `reservesEveryCopyOfAPredicate`, `limitsTheLengthOfTemplates`, `reservesPercentileArraysInBatchesOfBoundedSize`.

**Cost.** Plans past an eighth of the heap fail with `53200`, and templates past 4,096 characters with `54000`.

**Retest** (independent model tester, query execution). Six concurrent statements with 1,001 percentiles for each of 20,000 groups, discrete and
continuous, returned the right first and last elements and ended no node.

**Retest** (independent model tester, query memory). A 100,000-element IN list in a WITH query answered when used 4 times and failed with 53200 when
used 200 times, and a template of 4,096 characters worked while one of 8 million failed with 54000.
