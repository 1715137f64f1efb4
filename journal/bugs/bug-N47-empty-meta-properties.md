# N47: an empty `meta.properties` stopped a Kafka node at every start

**Found by.** An independent model tester, as a lead.

**Cause.** Only a missing file counted as an unformatted disk. Reading the ids of an empty one threw `NoSuchElementException`.

**Fix.** A file without a cluster id counts as missing. The node formats the directory again, keeps its logs and recovers as after a rollback.

**Test.** `BrokerRegistrationTest.keepsTheRecordsOfADiskWithEmptyMetaProperties`, with one node and with three.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). One of three nodes was killed under load and its meta.properties filled with zero bytes; it
started, returned to the in-sync set, and no record was lost.
