# N79: operators on the coordinator never spill

**Found by.** Independent model tester, clients.

**How it showed.** `EXCEPT ALL`, `INTERSECT ALL` and `EXCEPT` of two aggregations over 8 million ids failed with `53200` on an idle cluster.

**Cause.** A union of exchanges runs on the coordinator. Spilling reads the input again, which a streamed input does not allow.

**Fix.** Workers hold, and may spill, the outputs that an aggregation, join or window with keys on the coordinator reads.

**Test.** `DistributedQueryTest.spillsIntermediateResultsThatExceedTheQueryLimit`.

**Cost.** Those producers finish before the coordinator starts, so a `LIMIT` above such a join no longer stops them early.

**Retest** (independent model tester, query memory). Of 22 generated set operations, joins, windows and aggregations over unions under a 32 MiB limit,
21 matched DuckDB and one failed with 53200, as it also does in the earlier version.
