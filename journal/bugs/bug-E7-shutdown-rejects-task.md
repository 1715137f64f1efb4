# E7: a worker's shutdown fails another node's query

**Found by.** CI (`ClusterOperationsTest.rollingRestartFailsNoQuery`); an independent model tester of the runtime reproduced it on 48cf409.

**How it showed.** `XX000 RejectedExecutionException` on a healthy coordinator during SIGTERM of a worker.

**Cause.** A task counted toward the drain only after it had opened its snapshot, so the drain shut the pools under an accepted task. A task that
outlived the 10 s drain met the same pools.

**Fix.** A task counts from its acceptance until its reply. `Worker.close` cancels the remaining tasks with `58030` before it stops a pool, and
`LogLakeException.from` maps any `RejectedExecutionException` to `58030`, which covers combiners, output fetches and the other services.

**Test.** `QueryLifecycleTest.retriesATaskThatOutlivesTheDrainOfItsWorker`.

**Cost.** One set insertion and removal a task.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of E7.
