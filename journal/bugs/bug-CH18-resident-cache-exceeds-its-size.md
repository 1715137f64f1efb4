# CH18: the resident cache exceeds `cache.memory_size`

**Found by.** Three runs of `bench history`.

**How it showed.** The resident cache peaked at 1,227 to 1,411 MB under a limit of 797 MB. In one run, 42 scans never finished; that was not examined.

**Cause.** At the configured size, an allocation evicts only down to the protected 70% of the tier, and then grows up to the native limit, although no query references those blocks.
With 200 MiB of referenced blocks and a size of 256 MiB, 364 MiB are resident. That this explains all of the benchmark's excess is an inference: it was not run again.

**Fix.** At the configured size, an allocation evicts the protected blocks too, and grows beyond that size only if queries reference every block.
[A hard limit](../design/cache-of-a-long-table.md) was rejected again, because it would fail queries that answer now.

**Cost.** With a fixed `cache.memory_size`, scans that reference over about 40% of it displace the last day's blocks, which are then read again.
The default size is not affected. The benchmark was not run again.

**Remainder.** Blocks that running queries reference can exceed the size. That ends no node: `BlockMemory` stops at the query role's native memory, and then fails a miss with `53000`.
`BlockCacheTest.refusesReferencedBlocksAboveTheResidentTarget` is expected to fail.

**Test.** `BlockCacheTest.evictsUnreferencedBlocksBeforeReadersExceedTheResidentTarget`. On a real node with a size of 256 MiB, 48 wide scans and lookups on 32 connections
all answered, and the resident cache peaked at exactly that size.
