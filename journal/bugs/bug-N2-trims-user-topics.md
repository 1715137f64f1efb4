# N2: LogLake trims the user's topics in Kafka before 2.8

**Found by.** An independent model tester, clients and connectors.

**How it showed.** Once LogLake had created any topic, 999 of 1,000 records of a user's topic were deleted.

**Cause.** Ownership was recorded by topic id, and such brokers report the zero id for every topic.

**Fix.** Ownership needs the name too. With the zero id, the topic must also have LogLake's options.

**Test.** `SourceTopicsTest.tellsItsTopicsFromOthersWithoutTopicIds`.

**Cost.** On such brokers, only the first topic that an earlier version created is still trimmed, and trimming needs the
DescribeConfigs permission.

**Retest** (independent model tester, Kafka and ingest). On Kafka 2.7.2, both topics that LogLake created were trimmed, and neither a user's topic nor
one that the user re-created under the name of LogLake's was.
