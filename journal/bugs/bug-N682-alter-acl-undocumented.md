# N682: the manual omitted the ACL of `SET (kafka_partitions)`

**Found by** an independent model tester (clients), as a lead.

**How it showed.** A user with the documented ACLs could not add partitions in an external Kafka.

**Cause.** Kafka authorizes `CreatePartitions` by Alter on the topic.

**Fix.** `docs/operations/kafka.md` lists it. No code changed, so there is no test.

**Retest** (independent model tester, operator's tools). On an external Kafka with ACLs, adding partitions needed Alter, and trimming and erasure worked.
