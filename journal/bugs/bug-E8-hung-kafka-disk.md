# E8: a Kafka node with a hung disk kept its partitions

**Found by** an independent model tester, recorded histories.

**Symptom.** With one of three disks frozen, 2 of 6 partitions refused records for as long as it lasted.

**Cause.** A broker's heartbeats do not touch its disk, and Kafka moves leaders only when they stop.

**Fix.** `BrokerHealth` stops Kafka on a node whose probe write, or whose metadata log, has not advanced in 30 consecutive checks,
and starts it when a write completes. It counts checks and not time, so a paused process does not trigger it. A busy node completes
some write in 30 s.

**Test.** `BrokerHealthTest.stopsKafkaWhileTheDiskHangs`.

**Cost.** Two one-byte synchronous writes a second. The partitions refuse records for about 30 s first.
