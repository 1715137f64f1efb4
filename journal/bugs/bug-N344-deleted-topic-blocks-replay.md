# N344: after a restore, a table whose topic was deleted stayed unreadable

- **Found by:** an independent model tester of the fix for LS10, which caused it.
- **How it showed:** Every read of the table, and of `system.rejected_records`, failed with `58030` until `RESUME INGEST`.
- **Cause:** `ReplayMonitor` took an unknown topic for a Kafka that has not answered.
- **Fix:** The replay of a table with source positions ends once the catalog's own Kafka cluster reports its topic as unknown. The writer creates the topic of a table without positions again.
- **Test:** `ReplayMonitorTest.doesNotWaitForADeletedTopic`.
- **Cost:** Two more Kafka requests for each table and check while a replay lasts.

**Retest** (independent model tester, late fixes). The case passes, but a stale broker also ends the replay: [N308](bug-N308-stale-broker-ends-replay.md).
