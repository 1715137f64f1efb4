# A7: a compacted topic loses records

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** 1,010 of 3,000 records after a writer outage, and `verify` printed OK.

**Cause.** Readers accepted gaps between offsets.

**Fix.** CREATE TABLE refuses `cleanup.policy=compact`, and a reader stalls at a gap, unless the table has
`kafka_allow_compacted`. [source-topics.md](../design/source-topics.md) has the alternatives.

**Test.** `SourceTopicTest.refusesACompactedTopicByDefault`;
`WriterTest.stallsAtRecordsThatLogCompactionRemovedUntilThatIsAllowed`.

**Cost.** An existing table on a compacted topic stalls until it has the option.

**Retest** (independent model tester, Kafka and ingest). On an external Kafka 3.9 without the DescribeConfigs permission, a compact,delete topic was
cleaned during a writer outage; the partition stalled at the first gap and continued once the option was set.
