# Leads in the blob service and compaction

**Found by.** A model reviewer, by reading the code.

**How it showed.** Four suspicions: one replica suffices while one node is registered; uploads try 24 nodes at most; repair keeps
choosing a read-only disk; merging large rejected records exhausts memory.

**Cause.** The required count came from the catalog alone. The limit counted full nodes. A failing disk reported its free space. A
merge holds one page of up to 16 MiB for each of 128 inputs.

**Fix.** A node reports how many members its disk knows, so a write needs two copies after a restore too. Full nodes do not count toward the limit. A disk reports no space for a minute after a failed write. `CompactionPolicy` bounds the decoded
pages of a merge.

**Test.** `BlobRecoveryTest.remembersItsPeersAfterTheCatalogIsLost`, `findsTheLastNodesWithSpace`,
`repairsAroundDiskThatFailsWrites`; `CompactionTest.mergesLargeRejectedRecordsInSmallGroups`.

**Cost.** A write to a full store tries every node once in 30 s. Large rejected records are rewritten more often.

**Limit.** At the very first start, a store whose second node has never run is the same as a store of one node, which is
supported. Its files have one replica until the second node is ready.
