# N112: rows that were saved during DROP TABLE returned in the next table

**Found by.** A model developer, with the history checker, in two of four runs on an overloaded machine.

**How it showed.** Three records that were sent during `DROP TABLE` were shown by the dropped table and again by the new one of that name.

**Cause.** The statement stores the next table's start offsets before its commit, and a checkpoint can commit in between.

**Fix.** Each catalog replica keeps the positions that a table had when it applies the drop's commit (`FinalPositions`), and
images and backups hold them. The next table starts after each final position that moved since the statement read it. One that
did not move may lie beyond a truncated log, so the end offset still decides for a stopped partition (N151).

A new command or command field was considered: a member of an earlier version cannot decode the first and ignores the second, so
its sequence or properties would differ. Derived data changes no log entry, delta or outcome. An image that an earlier version
wrote lacks it, so a drop during a rolling upgrade can still show the old behavior.

Reading the code showed two related races, which are fixed too. A drop that could not reach Kafka stored nothing if the table had
no position yet; it now takes the topic id from `CREATE TABLE`. The slower of two concurrent drops stored end offsets that it had
read after the other's commit, so the next table skipped records; it now stores nothing once the table is gone.

**Test.** `StartOffsetTest.startsAfterTheRowsThatWereSavedJustBeforeDropTableCommitted`,
`startsAfterTheFirstRowsOfATableThatWasDroppedWithoutKafka`, `readsTheRecordsThatTheLaterOfTwoConcurrentDropsFound` and
`CatalogRestorerTest.keepsTheFinalPositionsOfADroppedTable`.

**Cost.** The catalog keeps one position for each partition of the last dropped table of each name and topic.

**Retest** (independent model tester, Kafka and ingest). Under load, with slow DDL transactions, a shared topic, catalog crashes, restores and catalog
members of mixed versions, no record was skipped, and rows returned only when a query node of the previous version ran the drop.
