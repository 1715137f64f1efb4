# E17: a stage on the coordinator starves its node

**Found by.** Independent model tester, query execution.

**How it showed.** A self-join of a small subquery made `/health` and all scans of the node wait up to 45 s.

**Cause.** Coordinator stages computed on virtual threads, which never give up their carriers by themselves.

**Fix.** Stages run on platform threads, which the kernel preempts.

**Test.** `QueryLifecycleTest.runsNoStageOnAVirtualThread`.

**Cost.** One pooled platform thread for each running stage of a scan.

A first fix called `Thread.yield` every 5 ms. Its unit test passed, but `/health` still waited 37 s on a node with one carrier.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of E17.
