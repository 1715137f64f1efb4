# F2: a steadily read export loses its outputs after 10 minutes

**Found by.** Independent model tester, query execution.

**How it showed.** `58030` without a fault.

**Cause.** The coordinator reads outputs one after another, and a worker dropped any that was not read for 10 minutes.

**Fix.** An output stays while its coordinator confirms the query; see [E16](bug-E16-orphaned-outputs.md).

**Test.** `QueryLifecycleTest.keepsTheOutputsOfAQueryThatIsReadSlowly` checks the confirmations; it does not wait 10 minutes.

**Cost.** See E16.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of F2.
