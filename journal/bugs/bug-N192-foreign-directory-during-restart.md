# N192: a waiting node with a foreign Kafka directory took over when the real node restarted

**Found by.** An independent model tester, reviewing the fixes of N165 and N166.

**How it showed.** Before the first table, a node waited with a directory left from a trial. When the only real Kafka node
restarted, the foreign node became the controller.

**Cause.** Since N166 such a node waits instead of exiting, and each retry asked only whether a node of the registered cluster
answered at that moment.

**Fix.** A node that has not registered yet remembers that the registered cluster was running, and never replaces it.

**Test.** `BrokerRegistrationTest.refusesAnotherClustersDiskWhileTheRegisteredNodeRestarts`.

**Cost.** To choose the waiting node's cluster without a restore, stop the other nodes and restart it, as before N128.

**Retest** (independent model tester, Kafka and ingest). The real Kafka node restarted beside a waiting node with a foreign directory and kept the
cluster; the foreign node exited at the first table.

**Retest** (independent model tester, operator tools). The catalog and the real Kafka node were killed beside a waiting node with a foreign
directory, and the real node returned 12 s after the catalog: it kept the cluster, and the foreign node exited at the first table.
