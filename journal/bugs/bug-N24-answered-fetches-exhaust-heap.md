# N24: answered fetches exhausted a Kafka node's heap

**Found by** the full test suite, on a busy machine.

**Symptom.** A broker with 4,500 idle partitions and a 384 MiB heap ended with `OutOfMemoryError` after three minutes.

**Cause.** A fetch that times out stays in the watcher list of each of its partitions until 1,000 such fetches have accumulated. A
writer's fetch lists all its partitions. A heap histogram showed 212,937 partition entries after a minute. The test usually ends
before the heap is full; in that run a producer was stuck.

**Fix.** Kafka purges answered fetch and produce requests after 10.

**Test.** `BrokerMemoryTest`.

**Cost.** Up to five scans of the watcher lists a second.

**Retest** (independent model tester, Kafka and ingest). With two tables reading 2,500 idle partitions, a small broker's live heap stayed at about 100
MB over several minutes, and ingest then worked.
