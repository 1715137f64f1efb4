# E14: Kafka clients keep their first addresses

**Found by.** An independent model tester, operator tools; another, ingest.

**How it showed.** Nothing was saved for 310 s after the only broker moved to another port, or when the first registered
broker stayed down.

**Cause.** The admin client and the fetchers read the registered addresses once.

**Fix.** Both are replaced when the registered addresses change.

**Test.** `SourceTopicsTest.followsTheOnlyBrokerToAnotherPort`.

**Cost.** Readers reconnect when a broker is added or moves.

**Retest** (independent model tester, Kafka and ingest). The only broker was killed and moved to other client and controller ports twice and then
back; ingest and CREATE TABLE worked each time without restarting another node.
