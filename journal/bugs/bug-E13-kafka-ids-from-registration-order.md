# E13: Kafka's ids came from the order of registration

**Found by** an independent model tester, operator tools.

**Symptom.** After the catalog was emptied for a restore, `catalog,kafka` nodes exited at every start. One failed start under
another `node.id` left a broker in the registry that made `CREATE TABLE` fail for good.

**Cause.** The registry in the catalog assigned ids without reading the disk, and before Kafka checked them.

**Fix.** `BrokerRegistration` stores a copy of the registry on each disk and repairs the catalog from it, at start and while running.
It marks the listed nodes as used, so a disk that was emptied with the catalog still recovers as an outdated one. Disks without
the copy register in the order of their ids. A restored registry of another Kafka cluster is replaced once a majority of the disks
agree and no node has the old id. A wrong `node.id` or a foreign disk is refused before anything is written.

**Test.** `BrokerRegistrationTest`. Its case without copies failed at first: an emptied node had taken id 1 before that disk's owner came.

**Cost.** One more file, `registry.v1`. A disk that is rolled back, not emptied, together with the catalog is not recognized as old.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of E13.
