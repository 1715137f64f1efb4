# CH7: an array on each row of a hot key kept cores after the timeout

**Found by.** An independent model tester.

**How it showed.** `array_agg(item_id) OVER (PARTITION BY user_id)` on a key of 300,000 rows failed with `57014`, but its tasks ran on, and later scans starved.

**Cause.** All rows refer to one list, and `ObjectVector.getSizeBytes` visited its elements for each of them. Comparing, hashing and grouping such rows had the same cost, with no cancellation check within a batch.

**Fix.** A size estimate visits each large collection once. Comparing, normalizing and hashing an array of 64 or more elements checks for cancellation, and so does each slice that `OutputBuffer` adds.
`SpillWriter` halves a batch whose arrays exceed 16 MiB, because it encodes a copy for each row.

Counting a shared list only once was rejected: pages and spill files are bounded by that size, and hold a copy for each row. So a sort of such rows fails with `53200`.
A cancellation check may yield the core, so `OutputBuffer` hashes with a context that never yields while it holds its monitor.

**Test.** `RepeatedArrayTest`. The reproduction answers in 0.4 to 3 s. On a real node, 24 variants with sorts, `DISTINCT`, `max`, casts and a second window answered, failed with `53200`, or stopped within seconds of their timeout.

**Cost.** Grouping by such an array still takes time for each element of each row; it can now be canceled.

**Retest** (independent model tester, memory). 19 statements on the arrays and strings of a hot key answered, were refused or timed out, and left the CPU idle.
