# N308: a broker with stale metadata ends the replay after a restore

**Found by.** An independent model tester of the late fixes.

**How it showed.** One of three Kafka nodes was paused since before `CREATE TABLE`. After a restore, it was the only one that answered. The table
showed 100 of 200 rows, and a `DELETE` missed the others, which then returned. 53112ab3 does so after every restore (LS10).

**Cause.** The fix of N344 takes one broker's "unknown topic" as proof that the topic was deleted.

**Fix.** None yet. The controller could confirm the absence, for example by a `createTopics` that only validates.

**Test.** `ReplayMonitorTest.waitsIfOnlyAStaleBrokerLacksTheTopic`, expected to fail.
