# N1021: a transaction whose marker was in a lost segment got the outcome of the next one

**Found by** an independent model tester of the fix of N930. Open.

**How it showed.** The only copy of a middle segment of the bundled Kafka was deleted. Before the operator had accepted any loss, aborted
records before the gap became rows, or committed ones were skipped. Without a later marker, the partition was `waiting` indefinitely.

**Cause.** `MarkerScan` and Kafka's transaction index apply the producer's next marker across a gap, and a writer trusts the bundled broker.

**Fix left to try** (898854b2, withdrawn). If a later segment does not start where its predecessor ends (`SegmentGaps`), the broker adds a `GapNotice` to the aborted
transactions of a writer's fetch. The writer then searches for the markers, as with an external Kafka. A search that reaches the gap stalls
the partition before the transaction. The error names its offset and the effect of `kafka_allow_compacted`. Recovery and stored formats are
unchanged. Older writers ignore the entry, and other clients do not get it.

**Why it was withdrawn.** It passed its tests and showed no wrong row on real processes. But it adds a detection of damage and a protocol entry to every writer's fetch, and takes the log's lock there.
No independent tester had seen it, its cost was not measured, and no later testing was planned. The bug needs the loss of every copy of a segment, so the risk to intact clusters weighed more.

**Rejected.** Searching always, or after each reconnect, would fetch the long transactions of intact logs twice. Refusing the fetch in the
broker leaves no way on, because the broker does not know the table's option.

**Test.** Three tests of `LostMarkerTest` are expected to fail.

**Cost of that fix.** A writer's fetch from a closed segment lists the later segments, and the end of each is read once. With a gap, the partition can
stall up to one response before the transaction, also if its marker follows the gap.

**What that fix leaves.**

- Without a later marker, the last stable offset stays at the transaction, so the gap is not reported. No row is wrong, and the producer's next
  transaction in the partition ends the wait. `LostMarkerTest.reportsTheGapIfTheProducerHasNoLaterMarker` is expected to fail. Sending the
  notice with empty responses would report the gap; ending the transaction needs a change to Kafka's recovery of producer state.
- After the loss is accepted, the next marker still decides. The log has no other evidence.
- Read, not reproduced: a follower that replicates across a gap has it inside one segment, where `SegmentGaps` does not look.
