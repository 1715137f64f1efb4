# N508: one broker that refused the login failed CREATE TABLE and marked healthy partitions unavailable

**Found by.** An independent model tester, retest of the fix of N184.

**How it showed.** With three brokers, one with another password, 2 of 5 `CREATE TABLE` statements failed, and some listings of `system.ingest_partitions` called every partition `unavailable`.

**Cause.** The calls that count brokers and list offsets were not retried. A refusal used up one of the attempts for timeouts, of which a 3 s call has one. Four attempts took 3 s, as long as the client keeps one broker as the controller.

**Fix.** These calls retry a refused login until their timeout. A listing of offsets omits the partitions of a leader that refuses it, like those of a leader that is down, unless no leader answers.
That was not enough on real brokers: the wait for a new topic's leaders still failed if the only leader refused the login. The wait now ends there.

**Test.** `SourceTopicsTest.listsTheEndOffsetOfAHealthyLeaderWhileAnotherBrokerRefusesTheLogin`, `createsATopicWhoseOnlyLeaderRefusesTheLogin`, `doesNotTakeARefusedLoginForARefusedReplicaCount`.

**Cost.** If every broker refuses the password or fails the TLS handshake, a statement fails after 15 s instead of 3 s, and a listing of partitions takes 3 s. The client selects the broker at random, so a call can still meet the same one until its timeout.

**Retest** (independent model tester, SQL). With one broker refusing the login, no state was false, and new topics had three replicas. `CREATE TABLE` took 32 s.
