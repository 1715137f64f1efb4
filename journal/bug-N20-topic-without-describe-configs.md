# N20: CREATE TABLE fails with the documented Kafka permissions

**Found by.** An independent model tester, clients and connectors.

**How it showed.** "Topic authorization failed", and a topic that was never trimmed.

**Cause.** Kafka's result of a creation holds the topic id only with the DescribeConfigs permission.

**Fix.** The id is read by describing the topic.

**Test.** `SourceTopicsTest.createsAndOwnsATopicWithoutThePermissionToDescribeOptions`.

**Cost.** One more request for each new topic.
