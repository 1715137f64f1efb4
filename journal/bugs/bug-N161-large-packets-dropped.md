# N161: a Kafka node whose links dropped large packets kept its partitions

**Found by.** An independent model tester, with a history checker.

**How it showed.** With packets over 1,400 bytes dropped, the partitions that one node of three led stalled for the 315 s observed.

**Cause.** Heartbeats, handshakes and statuses are small, so neither the controller nor a health check noticed.

**Fix.** Every 5 s, a Kafka node exchanges 10,000 bytes with each peer that answers an empty echo. While that fails, the peer counts
as unreachable, and the existing rules stop its Kafka. The probe uses the bulk RPC connection, so it neither blocks statuses nor
needs Kafka to run. A rule on shrinking in-sync replicas was considered, but it would also stop a leader with two slow followers.

**Test.** `PartialCutTest.stopsANodeWhoseLinksDropLargePacketsUntilTheyRecover`.

**Cost.** 4 kB/s for each peer. A node to which two others' bulk calls take over 30 s also stops Kafka until they recover.

**Retest** (independent model tester, Kafka and ingest). Partitions accepted records again within about 30 s when one node dropped large packets, and
no node stopped Kafka during three minutes of blob repair on 10 Mbit/s links, with or without 3% packet loss.
