# N69: savepoints, repeated predicates and long templates end a query node

**Found by.** Independent model tester, memory.

**How it showed.** 999 savepoints with 1 MB names, a 100,000-element `IN` list in a `WITH` query used 128 times, or a 16 MB `to_char` template: `OutOfMemoryError`.

**Cause.** Only the text of the current statement was reserved.

**Fix.** A transaction reserves its savepoints and pending DDL. `PlanMemory` reserves every copy of an expression, also those that pushdown into a union makes.
Templates have a length limit and share their tokens.

**Test.** `StatementMemoryTest`: `reservesSavepointsUntilTheyAreRemoved`, `reservesEveryCopyOfAPredicate`, `limitsTheLengthOfTemplates`.

**Cost.** Plans past an eighth of the heap fail with `53200`, and templates past 4,096 characters with `54000`.
