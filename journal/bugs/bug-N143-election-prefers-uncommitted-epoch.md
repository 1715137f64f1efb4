# N143: an election truncated acknowledged records

**Found by.** An independent model tester, history check.

**How it showed.** A leader of epoch 1 stored one uncommitted record and was killed. The leader of epoch 2 then acknowledged 1,000 records
of epoch 0. After all nodes had crashed, the log with epoch 1 was elected, and those records were lost without an error.

**Cause.** `LeaderElection` compared logs as Raft does. That needs Raft's rule that a leader commits only through an entry of its own term,
which Kafka lacks.

**Fix.** A replica also reports its epoch history and stored high watermark. It covers a log that is its prefix, or that differs from it at
a committed record. It is elected if it covers two complete logs of three, its own included, because one of any two has each acknowledged
record. The first version required it to cover all, and so fell back to the old order whenever three diverged logs were present.

**Test.** `LeaderElectionTest`, and the tester's script.

**Cost.** Two diverged logs without such a proof need the metadata log to decide (N185).

**Retest** (independent model tester, Kafka and ingest). The original case saved all records, also with the last leader down, but a crash before the
high watermark was stored left the partition without a leader, even after the third node returned with an empty disk (N185).

**Retest** (independent model tester, history check). In 26 crashes of all Kafka nodes under load, most after cuts or pauses and many with one emptied
disk, with random start orders, no acknowledged record was lost.
