# N163: DROP TABLE believed a broker that did not know the topic

**Found by.** An independent model tester, in the fix of N103.

**How it showed.** A table was created and dropped while one external broker was cut off from the others. For about one table in
150, its unsaved records appeared in the next table of that name.

**Cause.** One response without the topic made the statement skip the end offsets.

**Fix.** It asks every broker for the topic id that the table knows, and repeats a failed offset request for up to 20 s.

**Test.** `StartOffsetTest.dropsUnsavedRecordsAlthoughOneBrokerLacksTheTopic`.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). 43 DROP and CREATE TABLE pairs right after producing, during broker restarts (28 on
Kafka 3.9.1 with ZooKeeper, 15 on bundled with SIGKILL), put no earlier record in a new table. The original network cut was not rerun.
