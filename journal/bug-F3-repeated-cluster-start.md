# F3: a repeated `cluster start` returned before the nodes served

**Found by** an independent model tester, operator tools.

**Symptom.** After an interrupted `cluster start`, a second one exited with 0 while no node was ready.

**Cause.** It waited only for the processes that it had launched.

**Fix.** It waits for every running node that is not paused, and launches one again that was shutting down.

**Test.** `ClusterStartTest.repeatedStartWaitsForTheNodesOfAnInterruptedOne`.

**Cost.** The command now fails after 180 s if a running node cannot become ready.
