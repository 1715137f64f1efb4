# N663: a grouping skips a segment whose dictionary codes are all large

**Found by.** The model developer of the fix of [N561](bug-N561-export-starts-during-a-drain.md), when its new test was repeated.

**How it showed.** `SELECT count(*) FROM (SELECT DISTINCT url FROM events)` returned 438,851 instead of 600,631 in 3 of about 25 new in-process clusters.
One task had scanned all its rows, but returned the groups of only one of its two steps.
On the real programs, with one query node and no fault, six clients grouped by each of 12 new columns: 4 of 72 answers had 90,043 of 120,000 groups. With the fix, all 72 were right.

**Cause.** The covering kernel takes a grouping by one column from its third use, if the column's dictionary has at most 65,536 codes. Concurrent loads can then grow the
dictionary. The kernel declined such a segment only if it had entries to read, and looked for entries only among the first 65,536 codes. A segment that had none of those counted as empty.
The shutdown only sent three tasks to one cold node; any concurrent groupings of a column that is not yet cached can do the same.

Wrong guesses: a lost retry, a lost hash partition and a missing file. The size of the loss fitted one step's shards, and a trace of the replies confirmed it.

**Fix.** The search covers every code that an index can have, so the segment is declined and the general kernel answers.

**Test.** `GrowingDictionaryTest.groupsASegmentWhoseCodesAllExceedTheGroupLimitAfterAnotherLoad`.

**Cost.** None.

**Retest** (independent model tester, scans). The original case passes. 17,721 answers of concurrent statements on cold columns equaled DuckDB's; whether that load shows the bug without the fix was not checked. Reading found N700.
