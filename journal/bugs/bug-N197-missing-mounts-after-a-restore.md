# N197: after any restore, Kafka nodes without their mounts form an empty cluster

**Found by.** An independent model tester, Kafka and ingest, in the fix of N189.

**How it showed.** One controller and two brokers started once without their disks. Kafka stayed down after the intact disks had returned.

**Cause.** N189's fix applied to every catalog that had ever been restored. The empty nodes advanced their generations, so the intact disks
counted as rolled back.

**Fix.** It applies only if the controller's disk holds the archive of a cluster that it gave up for the restored one.

**Test.** `BrokerRegistrationTest.startsWithoutMetadataOnlyAfterGivingUpAnUnusedCluster`.

**Cost.** Otherwise a cluster whose disks are all empty waits for `kafka.accept_data_loss`, as before N189.

**Retest** (independent model tester, operator tools). After each of two restores, all three Kafka nodes started once without their disks
under load; Kafka served within 17 s of the disks' return with every acknowledged record. With only two mounts missing, no row was lost but
the third broker's process halted once (see N204).
