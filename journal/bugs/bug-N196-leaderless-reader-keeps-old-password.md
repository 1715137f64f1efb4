# N196: a reader without a known leader does not reload its credentials

**Found by.** An independent model tester, Kafka and ingest, in the fix of N184.

**How it showed.** After a password rotation with a rolling restart, a table with one replica stalled for about five minutes.

**Cause.** Only a known leader's refusal restarted the reader, and the last metadata named none.

**Fix.** Without a known leader, any refusal restarts it.

**Test.** `BatchFetcherTest.throwsIfALoginIsRefusedWhileNoLeaderIsKnown`.

**Cost.** While a partition has no leader, one broker's refusal delays the reader's other partitions.

**Retest** (independent model tester, Kafka and ingest). After the same password change and rolling restart, all five tables had their rows within
seconds.

**Retest** (independent model tester, Kafka and ingest). The fix misses a leader that is known but dead. After a SCRAM rotation on Kafka
4.1.0, SIGKILL of one broker of three stalled tables with three replicas for about 300 s with one writer, and 46 to 75 s with two (N215).
The original one-replica case was not rerun.
