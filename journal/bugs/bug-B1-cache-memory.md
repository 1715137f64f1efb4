# B1: loads of text and maps exceed node.memory

**Found by.** Independent model tester, real machines.

**How it showed.** Fifteen clients that read URLs and map values made the kernel kill a third of the nodes.

**Cause.** A text load held three copies of the column on the heap, on each load thread. A block larger than a slab took a new slab, while eviction
left only holes in the old ones, which no metric counted.

**Fix.** Taken from 451359f: the limit applies to resident pages (`BlockMemory`, `ResidentPages`), builds reserve their heap (`LoadMemory`), and text
goes to native memory page by page (`VariableColumnEncoder`).

**Test.** `SlabAllocatorTest.releasesFragmentedPagesAtTheLimitAndKeepsLiveBytes`, `VariableColumnEncoderTest`.

**Cost.** Text and map pages are decoded twice in a load. At the limit, some memory loses its huge pages.

The first port gave wrong text keys: the encoder needs distinct positions, and this cache repeats a key's position for each of its runs.
`ScanDifferentialTest` caught it.

**Retest** (independent model tester, query memory). Ten minutes of heavy statements over wide text and skewed maps, with ingest, compaction and
stalled clients, kept two 4 GiB query nodes at or below 3,358 MiB resident, with right answers and no exit; 300 concurrent text searches did exhaust
the heap (N67).
