# N166: another cluster's Kafka directory took over a cluster without records

**Found by.** An independent model tester, reviewing the fix of N128.

**How it showed.** A node with a directory left from a trial joined a cluster that had tables but no record. It became the only
controller, and ingest stayed stopped after it was removed.

**Cause.** The first fix of N128 let any disk with records replace an unused cluster, without evidence that it belonged to this catalog.

**Fix.** That rule is removed. A disk never replaces a cluster that has a running node, and a node discards its unused cluster only in
a restored catalog.

**Test.** `BrokerRegistrationTest.refusesAnotherClustersDiskBeforeTheFirstRecord`.

**Cost.** While the catalog has no table, such a node waits for a restore with a warning, instead of exiting.

**Retest** (independent model tester, operator tools). A node with a foreign Kafka directory waited and exited at the first CREATE TABLE, but took
over if the real Kafka node restarted meanwhile (N192).
