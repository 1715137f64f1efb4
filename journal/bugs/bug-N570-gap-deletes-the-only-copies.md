# N570: with `kafka.accept_data_loss`, a node with a gap deleted the only copies of later segments

**Found by** an independent model tester. The fix of N525 caused it.

**How it showed.** The oldest segment of a partition was deleted on all three stopped Kafka nodes. Started with `kafka.accept_data_loss=true`, each deleted its other segments, and 330 of 1,450 acknowledged records were lost.

**Cause.** The log was cut at its gap although the setting had skipped the wait for other leaders.

**Fix.** With the setting, a log is cut only if other nodes lead all replicated partitions of the node. Otherwise every log keeps its segments, as one with a single replica does.

**Test.** `LostSegmentTest.keepsTheSegmentsAfterAGapIfNoOtherNodeLeads`.

**Cost.** Such a start waits up to 15 s for an answer about the leaders. A gap that is kept is not refilled, even from an intact node that starts later, so its records are unreadable while this node leads.

**Retest** (independent model tester, last fixes). The original case lost 0 of 1,450 records.
