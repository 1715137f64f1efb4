# N86: a cut between Kafka nodes left committed transactions open

**Found by** an independent model tester, recorded histories.

**Symptom.** While the active controller could not open connections, or the link between the two other nodes was cut, records after
a transaction stayed unqueryable (333 s in a 330 s cut) and imports hung.

**Cause.** A transaction coordinator sends markers to the partitions' leaders. The cut nodes still received metadata and were reported
by at most one peer, so neither check of E9 fired, and they stayed coordinators.

**Fix.** A node beside a cut sends its status to its peers, which relay the statuses that it cannot poll, so all nodes know the same cuts.
The last registered node that is an endpoint of every cut (`NetworkCuts`) stops Kafka after 45 consecutive checks. The guards:

- It stops, and stays stopped, only while every node with which it shares a partition or the controller quorum is known to run Kafka. Links to stopped nodes do not count.
  The first version required all nodes.
- It does not stop as the last in-sync replica of a partition.
- 45 s exceeds the 30 s after which a node that is cut from the active controller stops, so the controller does not stop too.
- The probe is a TCP handshake, which does not wait for the broker's threads.

**Test.** `PartialCutTest`. With separate processes and dropped packets, the oldest unqueryable record, sampled every 15 s, reached 43 s
for the controller's outbound cut, 76 s for the cut between the other nodes, and 47 s for a cut between the controller and one node.
One node stopped each time, and every acknowledged record was saved. No node stopped in 200 s with the Kafka nodes' links saturated and
all Kafka nodes and writers paused for four fifths of the time.

**Cost.** Partitions have two replicas while the cut lasts.

With a fourth node crashed and the link between two others cut, one of them stopped, and each of 16,925 records of Java and librdkafka producers was stored once.

**Limit.** No node stops if each endpoint shares a partition with a node that is down: that partition would keep one replica, and acknowledging records there would risk them on one disk.
Nor does one stop if the cuts have no common endpoint. With three nodes, removing such cuts takes two stops and the controller majority. A larger cluster could stop several nodes, which was not built;
`PartialCutTest.stopsAnEndpointOfEachOfTwoSeparateCuts` is the expected failure.

**Retest** (independent model tester, history check). In checked histories with 330 s one-way cuts of the controller and the catalog leader, link
cuts, rolling restarts and starved nodes, each cut stopped one Kafka node, nothing else stopped any, and freshness stayed within 105 s.

**Retest** (independent model tester, Kafka). With one link cut and an unrelated node dead, one endpoint stopped and ingest continued.
