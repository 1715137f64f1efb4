# N103: DROP TABLE took end offsets from a deposed leader

**Found by.** An independent model tester, in the fix of N65.

**How it showed.** A fenced Kafka node still answered the query node. Rows that were saved after the failover returned in the
next table of that name.

**Cause.** An end offset below the table's position was taken for a truncated log.

**Fix.** `DROP TABLE` asks again while a response has an older leader epoch than the position. A deposed leader stops Kafka
after 30 s without metadata. An older epoch that lasts 60 s counts as a rollback; taking the position instead would make the
new table skip records.

**Test.** `StartOffsetTest.ignoresTheEndOffsetOfADeposedLeaderAtDropTable`.

**Cost.** `DROP TABLE` can wait 60 s. If the table has saved no record of the new leader, the deposed one is not recognized,
and the unsaved records since the failover reach the new table.
`StartOffsetTest.ignoresADeposedLeaderBeforeARecordOfTheNewLeaderIsSaved` shows that and is expected to fail.

**Retest** (independent model tester, Kafka and ingest). In two rounds of the original script with a cut Kafka node, no row of the 24 dropped tables
returned; after ordinary elections DROP TABLE took 0.2 s.
