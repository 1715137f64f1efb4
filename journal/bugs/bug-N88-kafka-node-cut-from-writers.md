# N88: a Kafka node that was cut from the writers kept its partitions

**Found by** an independent model tester, recorded histories.

**Symptom.** The partitions that it led accepted records and saved none for 316 s, with every node ready.

**Cause.** `BrokerHealth` counted only the reports of other Kafka nodes.

**Fix.** Each Kafka node asks up to seven writers to connect to every broker (`WriterReports`, `BrokerProbe`), and lists in its status
the brokers that most of them cannot reach. Such a broker stops Kafka, with the delay and guards of N86. Fetching from a follower was
rejected, because start offsets, stripes and trimming need the leader.

**Test.** `BrokerHealthTest.stopsKafkaWhileTheWritersCannotReachItAndTheOthersRun`, `PartialCutTest`. With separate processes and dropped
packets, the oldest unqueryable record, sampled every 15 s, reached 54 s.

**Cost.** Each sampled writer opens at most one connection a second to each broker. Partitions have two replicas while the cut lasts.
