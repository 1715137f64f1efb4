# N142: after a failed transaction, an unread table skipped expired records

**Found by.** An independent model tester, operator tools.

**How it showed.** A transaction dropped and created a table on a user's topic, and failed. Half of the topic's records expired
before a writer started, and the surviving table ran without an error.

**Cause.** Both statements changed `InitialOffsets` before the commit.

**Fix.** `CREATE TABLE` sets the property in its own commit. `DROP TABLE` removes it only from a table that has positions, which
no longer needs it. A removal in the drop's commit would make `DROP TABLE` fail in a full store.

**Test.** `StartOffsetTest.stopsAtExpiredOffsetsAfterAFailedDropAndCreate`.

**Cost.** The property of a table that was dropped unread stays until the next `CREATE TABLE` of that name.

**Retest** (independent model tester, Kafka and ingest). After eight failed transactions that dropped and created unread tables, each table saved its
records or stopped with an error.
