# N20: CREATE TABLE fails with the documented Kafka permissions

**Found by.** An independent model tester, clients and connectors.

**How it showed.** "Topic authorization failed", and a topic that was never trimmed.

**Cause.** Kafka's result of a creation holds the topic id only with the DescribeConfigs permission.

**Fix.** The id is read by describing the topic.

**Test.** `SourceTopicsTest.createsAndOwnsATopicWithoutThePermissionToDescribeOptions`.

**Cost.** One more request for each new topic.

**Retest** (independent model tester, Kafka and ingest). On Kafka 3.9 with SASL, TLS and only Describe, Read, Create and Delete, CREATE TABLE
succeeded and its topic was trimmed.
