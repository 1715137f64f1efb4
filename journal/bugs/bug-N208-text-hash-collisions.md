# N208: `approx_count_distinct` of similar texts was up to 57% too low

**Found by.** An independent model tester, SQL answers.

**How it showed.** A million ids of the form `txn_%08x` gave 829,060, ten standard errors too few.

**Cause.** In `Hashes.hashBytes`, a difference in one word's top byte reached only two bytes of the state, where the next word could cancel
it. Hash tables compare keys, so only the sketch was wrong.

**Fix.** Each word passes through the full `mix`. The hash is not stored. The task methods have new versions, so that nodes with different
hashes exchange no rows or sketches.

**Test.** `AggregateSplitterTest.estimatesTheDistinctCountOfSimilarTexts`.

**Cost.** One more multiplication for each 8 bytes of a text key. Query nodes restart together for the upgrade, as they already had to.

**Retest** (independent model tester, query execution). The finder's script gives 986,561 and 1,007,321 for a million; 120 key patterns have
1.3% standard deviation and no bias. With query nodes of 978b5145 and this version mixed, all 30 answers equaled those of an unmixed cluster
of the coordinator's version.
