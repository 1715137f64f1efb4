# B9: a missing load report counts as idle, and a full dictionary stays full

**Found by.** Independent model reviewer, by reading.

**How it showed.** Shards could move to a node that was too slow to answer. A column stayed without codes after every restart.

**Cause.** A failed poll was replaced by an empty, warm report. The cache manifest restored a full dictionary.

**Fix.** A node without a report counts as warming, and that measurement moves no shard. A full dictionary, and the blocks that have its codes, are
not restored.

**Test.** `LayoutServiceTest`, `GrowingDictionaryTest.startsAFullDictionaryEmptyAfterARestart`.

**Cost.** Those blocks are fetched again after a restart.

**Retest** (independent model tester, history check). On an overloaded machine the catalog recovered from five power losses of all members, one of
them during a recovery, and no read was stale; slow votes, load reports and full dictionaries were not tried.
