# E17: a stage on the coordinator starves its node

**Found by.** Independent model tester, query execution.

**How it showed.** A self-join of a small subquery made `/health` and all scans of the node wait up to 45 s.

**Cause.** Coordinator stages and HTTP statements compute on virtual threads, which never give up their carriers by themselves.

**Fix.** The cancellation check of both contexts yields every 5 ms (`TimeSlice`).

**Test.** `QueryAccountTest.letsOtherVirtualThreadsRunBesideComputingOnes`.

**Cost.** A clock read for each batch on a virtual thread.
