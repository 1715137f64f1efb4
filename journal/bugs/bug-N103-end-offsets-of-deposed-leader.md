# N103: DROP TABLE took end offsets from a deposed leader

**Found by.** An independent model tester, in the fix of N65.

**How it showed.** A fenced Kafka node still answered the query node. Rows that were saved after the failover returned in the
next table of that name.

**Cause.** An end offset below the table's position was taken for a truncated log.

**Fix.** `DROP TABLE` asks again while a response has an older leader epoch than the position. A deposed leader stops Kafka
after 30 s without metadata. An older epoch that lasts 60 s counts as a rollback; taking the position instead would make the
new table skip records.

That missed a deposed leader until the table had saved a record of the new one. The statement now first requests the topic's
metadata from every broker (`LeaderEpochs`), and requires the highest epoch among the responses. A leader that acknowledged a
record knows its own epoch. If the query node reaches no broker but the deposed one, the drop covers the saved records, as when
Kafka is down.

**Test.** `StartOffsetTest.ignoresTheEndOffsetOfADeposedLeaderAtDropTable` and
`ignoresADeposedLeaderBeforeARecordOfTheNewLeaderIsSaved`.

**Cost.** `DROP TABLE` waits 3 s for a silent broker, and up to 60 s for a deposed leader.

**Retest** (independent model tester, Kafka and ingest). In two rounds of the original script with a cut Kafka node, no row of the 24 dropped tables
returned; after ordinary elections DROP TABLE took 0.2 s.

**Retest** (independent model tester, Kafka and ingest). A query node that reached all brokers ignored a deposed leader; but saved rows returned when
it reached only that leader (N151), and unsaved ones when the topic was created during an external broker's cut (N163).
