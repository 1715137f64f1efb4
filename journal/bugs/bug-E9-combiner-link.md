# E9: a cut between a coordinator and a worker behind a combiner

**Found by.** Independent model tester, large clusters.

**How it showed.** Large results failed with `58030` for as long as the cut lasted.

**Cause.** A failed output fetch did not mark the worker as suspected. Besides, the suspected ids for the combiner were chosen among the group's
usable members, so the set was always empty.

**Fix.** Fetches go through `WorkerRouter.callWorker`, which records the failure, and a combiner receives all suspected ids.

**Test.** `QueryLifecycleTest.avoidsAWorkerThatOnlyItsCombinerReaches`.

**Cost.** None without a fault. During the cut a query can wait one `rpc.silence_timeout` before it restarts.

**Retest** (independent model tester, query execution). With ten query nodes behind combiners and a coordinator's link to a worker cut in either or
both directions, all 40 lookups, scans, aggregations and joins answered rightly within 4.2 s.
