# N66: repeating one wide row ends a query node

**Found by.** Independent model tester, memory.

**How it showed.** A row source in `FROM` over a 400 KB text, or `first_value` of a map with 5,000 entries: `OutOfMemoryError`.

**Cause.** `ReplicateOperator` copied a row 4,096 times whatever its size. A window reserved the size of its input maps, not of their copies.

**Fix.** `ReplicateOperator` limits its batches by bytes. Windows, and maps computed from a dictionary, measure the copies first.

**Test.** `StatementMemoryTest.repeatsAWideRowInBatchesOfBoundedSize` and `reservesEveryCopyOfAMapInAWindow`.

**Cost.** A window partition whose map results exceed `query.max_memory` fails with `53200`.

**Retest** (independent model tester, query memory). A row source over a 384 KB text matched DuckDB, and last_value of a 500 KB map over 50,000 rows
failed with 53200 while the node stayed up.
