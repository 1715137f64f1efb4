# N128: an empty Kafka node beside an emptied catalog founded a second cluster

**Found by.** An independent model tester, operator tools.

**How it showed.** The machine with the catalog and the only Kafka controller lost its disk. After the restore, the rows since
the backup did not return, although two intact brokers held them. Growing one `catalog,kafka` node to three left a node in a
cluster of its own.

**Cause.** With one controller, the first empty node completes a new registry and formats its disk. The intact nodes then took
their own disks for those of another cluster.

**Fix.** Among clusters with one controller, a disk with records replaces the registry of a cluster whose nodes have never had
one. Such a node then stops Kafka, renames its log directory and joins as an emptied disk. Waiting for other nodes before
founding was considered, but they may start at any later time. In a first version, a stopped node that the new registry did not
list waited forever to be probed.

**Test.** `BrokerRegistrationTest.keepsTheRecordsWhenTheCatalogAndTheOnlyControllerAreEmptied` and
`joinsTheEarlierClusterAfterFoundingAnUnusedOne`.

**Cost.** If both clusters have records, the later node is still refused, and an operator must choose.
