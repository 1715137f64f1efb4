# A28: ALTER TABLE SET (kafka_partitions) has no effect

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** The table showed the new value, and the topic kept its partitions.

**Cause.** The option was read only when a topic was created.

**Fix.** The statement adds partitions, and refuses a lower count.

**Test.** `SourceTopicTest.addsPartitionsAndRefusesToRemoveThem`.

**Cost.** The statement needs Kafka.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A28.
