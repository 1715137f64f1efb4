# N28: a clone trims the original's Kafka if the backup names no owner

**Found by.** Independent model tester, operator tools, testing the fix of N4.

**How it showed.** A clone of a 48cf409 cluster, or of one with the bundled Kafka, deleted 1,000 unsaved records of the original.

**Cause.** An absent owner granted ownership, and the owner was recorded only with an external Kafka.

**Fix.** The owner is always recorded. A restored catalog without one does not trim an external Kafka.

**Test.** `TrimOwnershipTest.refusesRestoredCatalogWhoseBackupNamesNoOwner`.

**Cost.** A cluster that was restored from a backup of 48cf409 needs `retention.ms` on its external topics.

**Retest** (independent model tester, operator tools). A clone of a 48cf409 cluster and a clone on other ports left the original's records alone, but
a clone of this version on the same loopback ports trimmed them (N55).
