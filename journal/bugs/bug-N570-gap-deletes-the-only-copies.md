# N570: with `kafka.accept_data_loss`, a node with a gap deleted the only copies of later segments

**Found by** an independent model tester. The fix of N525 caused it.

**How it showed.** The oldest segment of a partition was deleted on all three stopped Kafka nodes. Started with `kafka.accept_data_loss=true`, each deleted its other segments, and 330 of 1,450 acknowledged records were lost.

**Cause.** The log was cut at its gap although the setting had skipped the wait for other leaders.

**Fix.** With the setting, a log is cut only if other nodes lead all replicated partitions of the node. Otherwise every log keeps its segments, as one with a single replica does.

**Test.** `LostSegmentTest.keepsTheSegmentsAfterAGapIfNoOtherNodeLeads`.

**Cost.** Such a start waits up to 15 s for an answer about the leaders. A gap that is kept is not refilled, even from an intact node that starts later, so its records are unreadable while this node leads.

**Retest** (independent model tester, last fixes). The original case lost 0 of 1,450 records.

**Remainder, partly fixed.** Before it waits or keeps a gap, a start copies each lost segment from any node that answers within 5 s, also from one that is itself waiting (`SegmentRefill`). The copy must have consecutive offsets,
the local leader epochs and the recorded size, so a compacted log usually still takes the earlier path. Two nodes with different gaps no longer wait for each other. Test: the second partition of `keepsTheSegmentsAfterAGapIfNoOtherNodeLeads`.

**Open.** With `kafka.accept_data_loss`, a gap is not refilled from a node that starts later. Kafka cannot insert a segment into an open log, and a remembered gap would make the next ordinary start wait again.
`LostSegmentTest.refillsAKeptGapFromANodeThatStartsLater` is expected to fail.

**Retest** (independent model tester, operator's tools). With a middle segment deleted on all three nodes, the later segments survived. Ingest then stalled: N930.
