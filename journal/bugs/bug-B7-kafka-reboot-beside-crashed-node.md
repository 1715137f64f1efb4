# B7, Kafka: a rebooted node waited for a crashed one

**Found by** an independent model tester of the disk verification. e72d234 resumed in about 20 s.

**How it showed.** One of three Kafka nodes had crashed, and another's machine rebooted. Ingest waited for the first node.

**Cause.** The rebooted node cannot exclude that its disk was rolled back, and that it had committed metadata with the absent node alone since that copy ([the design](../design/kafka-disk-verification.md)).

**Fix.** It makes that history impossible. When one controller has sent neither a status nor a Raft message for four checks, each other controller stops accepting its fetches, votes and responses (`RaftPeerFilter`), and then records that on its disk
(`ControllerExclusion`). When the peer returns, the node deletes the record and admits it only once the catalog has accepted a later disk generation. A copy of the disk with the record is thus either outdated by its generation, or all later
metadata reached the third controller. That gives the true in-sync sets, and the rule of [N440](bug-N440-absent-node-skipped.md) decides for each partition. A node that is no controller needs only two running controllers.

The earlier plan blocked Raft's thread on the catalog. Refusing one peer's messages leaves the thread free. Raft's silence alone is no trigger, because followers never talk to each other, and every election would then need the catalog.

**Test.** `ControllerExclusionTest`: `startsARebootedNodeWhileAnExcludedControllerStaysDown`, `commitsNoMetadataWithAnExcludedControllerUntilTheCatalogKnows`. With separate processes under load and the third node crashed, records were queryable again
27 to 36 s after a reboot of either other node or of both, and 34 s after one of four nodes beside a crashed controller. Each record was stored once.

**Cost.** A returning controller takes part up to 2 s later. If it returns from a pause or a cut during a catalog outage, it counts only once the catalog is back, so a further failure in that time stops Kafka.

**Remainder.** If the second machine fails within about 12 s of the first, as in a power failure after which a controller stays away, no record exists and the node waits. Its disk and the third node's then look the same as after a rollback that
lost metadata of the two failed nodes. `startsARebootedNodeWhileAnotherStaysDown` is the expected failure; it now deletes the record, so that its timing does not matter.

**Why no fix is safe.** This history has one rollback, which the promises allow:

1. The catalog is out, and node 2's disk is copied. Node 1 is cut off.
2. Nodes 2 and 3 remove node 1 from the in-sync set and acknowledge records.
3. Node 3 crashes, node 2 reboots from the copy, and node 1's network returns.

Nodes 1 and 2 and the catalog hold the same bytes as if step 2 had not happened, so a rule that starts in the harmless case loses those records here. Only a catalog write before each change of an in-sync set would separate the two,
and then any one Kafka node's failure would stop ingest during a catalog outage. Node 1 cannot testify that it was connected either: it cannot tell node 3's crash from the start of its own cut.

**Retest** (independent model tester, Kafka). With one node down and others rebooted, records were accepted again within 32 s.
