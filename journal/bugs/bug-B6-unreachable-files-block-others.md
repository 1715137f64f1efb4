# B6: three blob nodes down fail most statements

**Found by.** An earlier fault test by a model.

**How it showed.** With 3 of 7 nodes down, 97% of statements failed after 90 s, also those that had been answered from cache.

**Cause.** Searches for unreachable files held the whole read budget, each merge found only one unreachable input, and any three
nodes hold all replicas of some file.

**Fix.** A read that searches for 200 ms gives its budget back. A job checks all its inputs first.

**Test.** `BlobRecoveryTest.readsReachableObjectWhileOtherReadsWaitForASilentNode`,
`CompactionTest.mergesOtherFilesWhileManyAreUnreachable`.

**Cost.** One small read for each input of a job.

**Open.** A statement that needs a file whose three nodes are down still fails with 58030: one file in 35 with 3 of 7 nodes down
in one zone. Three replicas cannot survive every minority of seven; fixed groups of nodes would make the outage rarer and larger,
and would move every file. Three zones avoid it for the loss of a zone. `BlobRecoveryTest.readsEveryObjectWhileAMinorityIsDown` is
expected to fail.

**Retest** (independent model tester, history check). With three of seven blob nodes silent for 100 s under ingest, compaction and queries on small
cached tables, no statement failed, no answer was wrong and freshness was at most 9 s.
