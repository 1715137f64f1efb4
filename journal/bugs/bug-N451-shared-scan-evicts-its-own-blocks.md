# N451: a shared scan evicts its own blocks although the reserve is free

**Found by.** The developer of the fix for N390: `CacheChurnTest.keepsShardOfASharedScanInACacheThatIsTooSmallForIt` failed in 4 of 95 runs with that fix, and in none of 95 without it.

**Cause.** An eviction went down to 95% of the tier and of the reserve in use together. Once a pass had about twice the tier, that was less than its own blocks.
The log of evictions shows this in both builds. Whether three scans were enough to load all blocks depended on the order of concurrent loads.

**Fix.** The 5% come only from the tier, and the pass's blocks count with their overhead.

**Test.** The same one, unchanged.
