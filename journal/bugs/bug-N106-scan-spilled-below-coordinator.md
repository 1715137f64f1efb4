# N106: a small aggregation on the coordinator spills the whole scan

**Found by.** Independent model tester, review of the memory fixes.

**How it showed.** `GROUP BY` over `table UNION ALL constant` spilled 225 MB for 21 groups, so a large table could fill the spill disk. Joins on the coordinator did the same.

**Cause.** The fix of N79 made workers hold every output below an operator that might spill, whether or not it did.

**Fix.** Filtered and projected scans stream again. If the operator spills and reopens its input, the scan runs once more with a held output.

**Test.** `DistributedQueryTest.spillsIntermediateResultsThatExceedTheQueryLimit`.

**Cost.** An operator that spills scans twice. The buffers of a streamed scan do not spill, and those of an abandoned one stay reserved until the query ends.
Other producers, such as joins, are still held, because an abandoned one would keep its hash tables. So are scans with volatile expressions.

**Retest** (independent model tester, query execution). 14 statement shapes under three memory limits on three query nodes gave no wrong answer and
leaked no memory, but unions of several scans that passed before now fail with 53200 (N113).

**Retest** (independent model tester, query execution). Sixteen statement shapes under small and default memory limits matched PostgreSQL 15 in about
500 answers while workers were killed, stopped or paused 22 times at random moments, and the only errors were 53200 for unions of 31 scans.
