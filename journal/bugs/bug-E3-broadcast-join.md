# E3: concurrent broadcast joins end a query node

**Found by.** Independent model tester, query execution.

**How it showed.** Four joins with a 60 MB build side ended a 2.2 GiB node.

**Cause.** The encoded frame, its copy in each task message and the worker's decoding were not reserved, and the 64 MiB threshold ignored the node's
size.

**Fix.** All three are reserved first, and the threshold is at most a sixteenth of the query's memory limit.

**Test.** `QueryLifecycleTest.reservesEveryCopyOfABroadcast`.

**Cost.** Small nodes partition joins that they used to broadcast.
