# N184: a follower that refused the login restarted the readers of healthy leaders

**Found by.** An independent model tester, retest of the ingest fixes. The fix of N148 caused it.

**How it showed.** One of three brokers, which led no partition, had another SASL password. Readers restarted 318 times in
5 minutes and discarded their rows, so that commits were up to 2.5 minutes apart.

**Cause.** An idle reader connects to the followers. Kafka's client stores any broker's authentication failure as a fatal error
of the metadata, and the reader restarted on it.

**Fix.** An authentication failure ends a reader only during the bootstrap or on a partition's leader. On a follower it counts
as a failed connection: it is retried, and a partition that needs that follower reports the broker's message.

**Test.** `BatchFetcherTest.continuesToFetchWhileAFollowerRefusesTheLogin`, `retriesAProbeOfAFollowerThatRefusesTheLogin` and
`throwsIfTheBootstrapServerOrTheLeaderRefusesTheLogin`.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). A password change with a rolling broker restart stalled a table with one replica for about
five minutes (N196); tables with more replicas continued.

**Retest** (independent model tester, Kafka and ingest). Ignoring the followers' refusals leaves a reader with stale metadata when its
leader dies after a password rotation (N215). The original case of one broker with another password was not rerun.

**Remainder.** A leader that refused the login still restarted its reader, which discarded the rows of its other partitions, and a checkpoint failed if its topic check
went to that broker. Now only the broker's partitions fail while another leader works. The reader replaces its client at most every 10 s to reload the credentials,
and keeps its rows, as it does when a refusal ends the client. An administrative call is repeated after a refusal.
Tests: `BatchFetcherTest.continuesToFetchWhileAnotherPartitionsLeaderRefusesTheLogin`, `SourceTopicsTest.findsATopicAlthoughTheFirstBrokerRefusesTheLogin`.
Cost: a statement with a wrong Kafka password fails after 3 s instead of at once.
With three brokers, of which one refused the login for 100 s, the partitions of the others were at most 11 s stale; before, one had no commit in that time.

**Retest** (independent model tester, ingest). During a refusal of 60 s, healthy partitions were at most 10 s stale, and 86,310 rows arrived once. It found N508.
