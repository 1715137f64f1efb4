# N128: an empty Kafka node beside an emptied catalog founded a second cluster

**Found by.** An independent model tester, operator tools.

**How it showed.** The machine with the catalog and the only Kafka controller lost its disk. After the restore, the rows since
the backup did not return, although two intact brokers held them. Growing one `catalog,kafka` node to three left a node in a
cluster of its own.

**Cause.** With one controller, the first empty node completes a new registry and formats its disk. The intact nodes then took
their own disks for those of another cluster.

**Fix.** The restored catalog decides. A node without records whose cluster it does not name stops Kafka, renames its log
directory and joins as an emptied disk. Until then the intact nodes wait. A first fix let any disk with records replace an unused
cluster, which left N165 and caused N166. In its first version, a stopped node that the new registry did not list waited forever to
be probed.

**Test.** `BrokerRegistrationTest.keepsTheRecordsWhenTheCatalogAndTheOnlyControllerAreEmptied` and
`joinsTheEarlierClusterAfterFoundingAnUnusedOne`.

**Cost.** The intact nodes are not ready before the restore. If the operator creates a table instead, they are refused.

**Retest** (independent model tester, storage). New Kafka nodes joined an intact node of 48cf409, and brokers that returned after a restore brought
every record back, but not if a producer was running (N165); another cluster's directory took over a cluster without records (N166).

**Retest** (independent model tester, Kafka and ingest). Intact brokers that returned only after the restore brought back every record, but a RESUME
INGEST before and after their return duplicated the saved rows (N162).
