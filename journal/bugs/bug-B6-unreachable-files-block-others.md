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

**Why no placement or repair fixes it.** Of n nodes, a minority is up to f = (n - 1) / 2, rounded down. If a file has at most f holders, those are a minority, and once they stop together no live node has
its bytes. That holds for every placement, and repair has nothing to copy. Caches hold only some files, and Kafka is trimmed after a backup. Answering without the file would be a wrong answer, so 58030 is the only correct result.

| What would fix it | Why it was not built |
|---|---|
| f + 1 replicas, as manifests have | 4 on 7 nodes, but 500 on 1,000. A write would also have to wait for all of them, so one slow node beside a down minority would stop ingest. |
| An erasure code over all nodes, of which any majority decodes | About twice the data in space, so a fix exists in principle. But every write reaches every node, and acknowledging it while nodes are down again leaves too few fragments. It is another storage format and service, and was not tried. |

New rows do not depend on the file: they go to live nodes, since [CH17](bug-CH17-cold-start-without-three-nodes.md) also after a cold start.

**Retest** (independent model tester, history check). With three of seven blob nodes silent for 100 s under ingest, compaction and queries on small
cached tables, no statement failed, no answer was wrong and freshness was at most 9 s.
