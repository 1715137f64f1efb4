# N43: CREATE TABLE failed while a Kafka node shut down

**Found by** an independent model tester of the catalog.

**Symptom.** For 1 to 2 s after SIGTERM to one of three Kafka nodes, `CREATE TABLE` failed with F0000.

**Cause.** Kafka leaves a broker in controlled shutdown out of replica placement, and `SourceTopics` took the refusal as permanent.

**Fix.** Creating a topic, or adding partitions, retries that refusal for 15 s.

**Test.** `SourceTopicsTest.createsATopicAfterABrokerHasFinishedShuttingDown`.

**Cost.** A cluster that really lacks brokers reports it 15 s later.

**Retest** (independent model tester, Kafka and ingest). Twelve CREATE TABLE statements and partition increases just after SIGTERM to each of three
bundled nodes, and two creations on an external Kafka 3.9, all succeeded with three replicas.
