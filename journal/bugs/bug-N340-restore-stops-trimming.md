# N340: after a restore, deleted rows stayed in an external Kafka

- **Found by:** an independent model tester, operator tools, from a lead.
- **How it showed:** After a plain restore, a topic that LogLake had created was never trimmed again, so it kept deleted records and grew without limit.
- **Cause:** Any restored catalog counted as a possible copy whose original still reads the topic.
- **Fix:** A restore without `--clone`, onto a node with its id and address in the backup, records that it is the original cluster, which trims.
- **Test:** `TrimOwnershipTest`, `RestoreWindowTest.onlyTheOriginalClusterAwaitsAReplayAndOwnsItsTopics`.
- **Cost:** A copy at the same addresses, on the same Kafka, now needs the documented `--clone`.
- **Limit:** A cluster that was restored onto entirely new addresses, or by an earlier version, still does not trim: a forgotten `--clone` would otherwise delete records that the original needs.
