# N196: a reader without a known leader never reloads its credentials

**Found by.** An independent model tester, Kafka and ingest, in the fix of N184.

**How it showed.** After a password rotation with a rolling restart, a table with one replica stayed stalled.

**Cause.** Only a known leader's refusal restarted the reader, and the last metadata named none.

**Fix.** Without a known leader, any refusal restarts it.

**Test.** `BatchFetcherTest.throwsIfALoginIsRefusedWhileNoLeaderIsKnown`.

**Cost.** None.
