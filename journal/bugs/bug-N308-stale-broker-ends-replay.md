# N308: a broker with stale metadata ends the replay after a restore

**Found by.** An independent model tester of the late fixes.

**How it showed.** One of three Kafka nodes was paused since before `CREATE TABLE`. After a restore, it was the only one that answered. The table
showed 100 of 200 rows, and a `DELETE` missed the others, which then returned. 53112ab3 does so after every restore (LS10).

**Cause.** The fix of N344 takes one broker's "unknown topic" as proof that the topic was deleted.

**Fix.** A `createTopics` that only validates goes to the controller, which reports a topic that exists. A topic counts as deleted or replaced only if
the controller answers and no broker that answers has its id. End offsets too are trusted only while the controller answers: a stale broker
that answers alone names itself as the leader, and reports its old end.

**Same mistake elsewhere.** These now confirm an absence too:

- `CREATE TABLE` took an existing topic for a new one, and so ignored `kafka_start` and skipped the checks for compaction and trimmed records.
- The segment roll after a `DELETE` was recorded as done, and a trim was not retried.
- The migration of an earlier version's import found no progress in Kafka.

Writers and `system.ingest_partitions` still believe one broker. They store nothing, and ask again within seconds.

**Test.** `ReplayMonitorTest.waitsIfOnlyAStaleBrokerLacksTheTopic`, `waitsIfOnlyAStaleBrokerHasAnEarlierTopicOfTheName`,
`trustsNoEndOffsetWhileTheControllerIsUnreachable`; `TableStartTest.startsAtTheLatestOffsetIfAStaleBrokerLacksTheTopic`.

**Cost.** One more request for each new topic and each restored table. A replay ends only while Kafka has a controller. Without the Create
permission, the controller's refusal shows only that it is reachable: a replay then relies on all brokers that answer, and `CREATE TABLE` fails as before.

**Retest** (independent model tester, ingest). With only the documented ACLs, replays of kept, deleted and replaced topics ended in 4 s. The original stale broker was not tried again.
