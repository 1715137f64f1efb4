# N165: a restore before the other brokers returned locked them out

**Found by.** An independent model tester, reviewing the fix of N128.

**How it showed.** The machine with the catalog and the only Kafka controller lost its disk, and the two intact brokers started
15 s after the restore, beside a running producer. They exited with "check node.data_dir", and 1,935 saved rows were missing.

**Cause.** The replacement had founded a cluster, and overwrote the restored registry because no node of that answered. A writer
created the table's topic, and with the producer's first record the new cluster could no longer be discarded.

**Fix.** A node without records never overwrites a restored registry whose other brokers may return. It rejoins as an emptied disk
and waits for them. In a restored catalog, a topic is created only in the cluster that the registry names. Kafka's internal topics
do not count as records. Founding no cluster while the store has another catalog's backup was rejected: the blob nodes may start
later, and a new cluster on a used store would never start.

**Test.** `BrokerRegistrationTest.keepsTheRecordsWhenTheCatalogAndTheOnlyControllerAreEmptied`;
`keepsTheNewClusterIfEveryRestoredBrokerWasEmptied` covers the opposite case.

**Cost.** If a broker of the backup is gone for good, the controller needs `kafka.accept_data_loss`, as it does without a restore.

**Retest.** An independent model tester found N187, N188 and N189.

**Retest** (independent model tester, operator tools). Restores under load with the emptied controller or broker started before or after the restore,
also in a local cluster, returned every row, but a new controller address (N187, N188) and late brokers with all disks empty (N189) failed.
