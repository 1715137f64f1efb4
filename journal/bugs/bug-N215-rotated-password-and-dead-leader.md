# N215: a reader whose known leader is down did not reload its credentials

**Found by.** An independent model tester, Kafka and ingest, in the fix of N196.

**How it showed.** After a password rotation, the crash of one of three brokers stalled its tables for about five minutes.

**Cause.** The other brokers refused the old password, so the metadata kept naming the dead leader, and no refusal restarted the reader.

**Fix.** While the connection to a leader fails, any broker's refusal restarts the reader.

**Test.** `BatchFetcherTest.throwsIfALoginIsRefusedWhileTheKnownLeaderIsDown`.

**Cost.** While a leader is unreachable, another broker's refusal delays the reader's other partitions.

**Retest** (independent model tester, Kafka and ingest). The finder's script with --kill passes (one run): all six tables at most 16 s stale
after the leader's SIGKILL.
