# N65: rows of a table that was dropped during a Kafka failover returned

**Found by.** An independent model tester, history check.

**How it showed.** With one of three nodes paused, the new table of that name had 503 rows that the dropped one had shown.

**Cause.** `DROP TABLE` waited less than a failover for the end offsets, and then used the positions from before that wait. A
failed `DROP TABLE` also erased the start offsets of a table that had no positions yet.

**Fix.** It waits 20 s, reads the positions again afterwards, and keeps the table's own start offsets. A checkpoint in the
one round trip between that read and the commit is still not counted, which matters only for a partition that writers reach
and the query node does not, or for records sent during the statement.

**Test.** `StartOffsetTest.startsAfterTheRowsThatWereSavedWhileDropTableWaitedForKafka`.

**Cost.** `DROP TABLE` waits 15 s for a Kafka that is down, and 20 s for a partition without a leader.

**Retest** (independent model tester, history check). In two checked histories and a script, DROP TABLE took end offsets from a deposed Kafka leader,
and dropped rows returned (N103).

**Retest** (independent model tester, Kafka and ingest). With a running writer, no row returned in six drops during a broker's pause; with unsaved
records, they returned in all six (N92).
