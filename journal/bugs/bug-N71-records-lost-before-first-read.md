# N71: records that left Kafka before a table's first read were skipped silently

**Found by.** An independent model tester, Kafka.

**How it showed.** 50 of 100 rows and no error, after an expiry under `kafka_start = 'earliest'` or a re-creation of the
topic.

**Cause.** `earliest` was evaluated at the first read, and the topic id of `CREATE TABLE` was not compared.

**Fix.** `CREATE TABLE` always stores the topic id, which the first positions take. The stored offsets of a user's topic
apply to `earliest` too.

**Test.** `StartOffsetTest.stopsAtATopicThatWasRecreatedBeforeTheFirstRead` and
`stopsAtOffsetsThatExpireBetweenCreateTableAndTheFirstRead`.

**Cost.** A table without positions also needs `RESUME INGEST` after its topic is replaced, for example by a restore beside a
new Kafka.

**Retest** (independent model tester, Kafka and ingest). The three original cases stop with the documented errors; a failed DROP-and-CREATE
transaction stops a table that has no positions yet by mistake (N95).
