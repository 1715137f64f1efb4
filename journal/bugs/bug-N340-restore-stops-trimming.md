# N340: after a restore, deleted rows stayed in an external Kafka

- **Found by:** an independent model tester, operator tools, from a lead.
- **How it showed:** After a plain restore, a topic that LogLake had created was never trimmed again, so it kept deleted records and grew without limit.
- **Cause:** Any restored catalog counted as a possible copy whose original still reads the topic.
- **Fix:** A restore without `--clone`, onto a node with its id and address in the backup, records that it is the original cluster, which trims.
- **Test:** `TrimOwnershipTest`, `RestoreWindowTest.onlyTheOriginalClusterAwaitsAReplayAndOwnsItsTopics`.
- **Cost:** A copy at the same addresses, on the same Kafka, now needs the documented `--clone`.
- **Remainder:** A cluster that was restored onto entirely new addresses, or by an earlier version, could never trim again. Now the restore and the writer's log say so, and
  `loglake catalog adopt-topics` states that the original is gone. The statement is in the backups, and a clone of that cluster does not inherit it. Test: `CatalogRestoreTest`.
- **Why it needs the operator:** Restore a copy of the store onto new nodes while the original is stopped. Whether the original will ever start again is in no store,
  catalog or topic, so a recovery and a rehearsal without `--clone` are the same input. A heartbeat in Kafka shows only a running original. Trimming by default would delete records that a stopped one has not saved.
  The expected failure is `RestoreWindowTest.restoreOntoOnlyNewNodesOwnsItsTopics`.

**Retest** (independent model tester, ingest). After a restore onto new ports, nothing was trimmed until `adopt-topics`, and the trim followed in 6 s.
