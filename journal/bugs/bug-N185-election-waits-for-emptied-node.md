# N185: an election and an emptied node wait for each other

**Found by.** An independent model tester, Kafka and ingest, in the fix of N143.

**How it showed.** All nodes crashed with diverged logs before they had stored their high watermarks, and the last leader returned empty.
The partition got no leader.

**Cause.** Neither log could prove that it had every acknowledged record, and the emptied node starts only once others lead.

**Fix.** In that case the controller reads the partition's last in-sync set of two or more from its metadata log, and elects a complete
member of it. Kafka's own list of eligible replicas cannot serve, because it drops a replica that crashed.

**Test.** `LeaderElectionTest.electsTheDivergedReplicaThatWasLastInSync`, and the tester's script.

**Cost.** One read of the metadata log. If Kafka has deleted that part of it, the partition waits for its third replica.

**Retest** (independent model tester, history check). A random history of crashes of all Kafka nodes showed the stall before the fix; with it, 26 such
crashes all recovered, and 11 directed runs with diverged logs, seven start orders, emptied disks or a second crash saved all 1,100 rows.

**Retest** (independent model tester, Kafka and ingest). Three rounds on 12 partitions: a leader was killed after acks=1 writes while its
followers were paused, the other two acknowledged 1,000 records and were killed at once, and one of them returned empty. LogLake logged 36
elections and saved all 3,000 records once; the logged ends include diverged logs with a high watermark below the split.
