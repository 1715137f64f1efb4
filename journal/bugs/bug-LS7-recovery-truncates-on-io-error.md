# LS7: a full disk erased acknowledged records during Kafka's recovery

**Found by** an independent model tester.

**How it showed.** One Kafka node with 1,200 partitions lost up to 560 of 10,000 acknowledged records after its disk had filled once, in 3 of 5 runs. The table stayed `running`.

A second model tester lost records in every run without free inodes, also on three nodes, and at the limit of open files. Both now lose none.

**Cause.** `LogLoader.recoverLog` of Kafka 4.4 handles any `IOException` like an invalid offset: it empties the segment and deletes the later ones. Recovery writes indexes and a producer snapshot for each log, the metadata log included.

**Fix.** `LogLoaderPatch` defines that class without the handler, with the JDK's class file API, before Kafka first uses it. The error then fails the start. Three things had to follow, because the process outlives a full disk:
the broker opens no further log, since it would take the unrecovered one for cleanly closed; the stop waits for the other recovery threads; and it removes the clean-shutdown file that Kafka writes even then.

| Option | Verdict |
|---|---|
| A larger reserve | Leaves the race, and every other I/O error |
| Recover the logs before Kafka starts | Kafka recovers the metadata log at every start regardless |
| A copy of the class, earlier on the class path | The order of a wildcard class path is undefined |
| Subclass or replace a field | Kafka creates the loader in a static method |

The same mistake was in LogLake's copy of a metadata log, which deleted the local one before it wrote the new files (N321).

**Test.** `FailedRecoveryTest.keepsALogWhoseSnapshotCannotBeWritten`, for a partition and for the metadata log. It also fails if a new Kafka version moves the handler.

**Cost.** While its disk stays too full for the recovery, a node serves nothing. Any other I/O error in the recovery, a lack of inodes included, ends the process with its other roles. Tests that load a log before they start a bundled node must install the patch first.

**Retest** (independent model tester, Kafka). Full disks on one to three nodes lost no record, with only four partitions.
