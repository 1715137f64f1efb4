# F10: kafka_partitions = 10000 is accepted and fails

**Found by.** An independent model tester, operator tools.

**How it showed.** CREATE TABLE failed with "excessively large batch operation", which names no option.

**Cause.** Kafka writes a topic, its options and its partitions as one batch of at most 10,000 records.

**Fix.** New statements accept at most 9,990, and the error names the option. Stored values still parse.

**Test.** `TableOptionsTest.refusesMorePartitionsThanKafkaCreatesOnlyInNewStatements`.

**Cost.** None.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of F10.
