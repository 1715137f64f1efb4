# F3: a repeated `cluster start` returned before the nodes served

**Found by** an independent model tester, operator tools.

**Symptom.** After an interrupted `cluster start`, a second one exited with 0 while no node was ready.

**Cause.** It waited only for the processes that it had launched.

**Fix.** It waits for every running node that is not paused, and launches one again that was shutting down.

**Test.** `ClusterStartTest.repeatedStartWaitsForTheNodesOfAnInterruptedOne`.

**Cost.** The command now fails after 180 s if a running node cannot become ready.

**Retest** (independent model tester, history check). Sampled every 3 s, /ready was never 200 on a node that had been isolated or cut outbound for
over 12 s; with one of three Kafka nodes isolated, system.ingest_partitions showed working partitions as unavailable in three samples, and the
repeated cluster start was not tried.

**Retest** (independent model tester, overload). A cluster start beside or after an interrupted one, or right after SIGTERM, returned with all nodes
ready, the status of 151 tables took 3 s with Kafka paused or dead, and /ready was 503 after the catalog had been paused for 9 s.
