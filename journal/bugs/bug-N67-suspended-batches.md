# N67: 300 concurrent text searches end a query node

**Found by.** Independent model tester, memory.

**How it showed.** `OutOfMemoryError` on a 4 GiB node, also with 300 queries that read no table.

**Cause.** A driver yielded its core in the middle of a batch, and nothing bounded the decoded text and function values of suspended drivers.
Plans on a coordinator or a session's thread have no scheduler at all.

**Fix.** Scans, functions and operators that repeat rows report their current batch through `QueryContext.addBatchBytes`. A driver whose batch
does not fit the scheduler's bound finishes it before it yields. Threads without a scheduler reserve their batches from `MemoryPool`.
A bound on the count of suspended drivers was rejected, because a few long queries would then keep short ones from starting.

**Test.** `DriverContextTest`, `KernelFallbackTest.accountsForDecodedTextUntilItsBatchEnds`, `StatementMemoryTest.refusesLargeBatchesOnlyWhileOthersHoldTheMemory`.

**Cost.** Under such overload a time slice lasts a whole batch. Of 300 simultaneous local plans with 6 MB batches, 281 got `53000`.

**Retest** (independent model tester, query memory). 300 concurrent lookups, joins, EXCEPT queries and catalog queries all answered, and 300
table-less plans with large batches, which dropped 299 connections of the earlier version, got 20 answers and 280 refusals with 53000.
