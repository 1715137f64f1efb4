# E6: concurrent produce requests exhausted a Kafka node's heap

**Found by** an independent model tester, ingest.

**Symptom.** 48 producers with 12 MB batches ended a node with a 384 MiB heap.

**Cause.** Kafka allocates each request as soon as it has read its length, without a bound by default.

**Fix.** `queued.max.request.bytes` is an eighth of the role's heap, and at least 32 MiB. Kafka may exceed it by one request, so the
largest request is bounded by the same value.

**Test.** `KafkaOverloadTest`, `BrokerMemoryTest.recoversFromClientsThatStopWithinARequest`.

**Cost.** Producers wait under such load. Below an 800 MiB heap, the largest request is smaller than Kafka's 100 MiB. The bound alone
caused a new stall: clients that stop within a request held all that memory for Kafka's ten-minute idle timeout. A shorter timeout
would disconnect idle producers, so a node now restarts Kafka after 60 s in that state.

**Retest.** A new independent model tester (Kafka and writers) found no new bug in a brief trial, which may not have covered every part of E6.
