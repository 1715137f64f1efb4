# N18: a table that was dropped before the upgrade returns with its rows

**Found by.** An independent model tester, operator tools.

**How it showed.** A re-created table had the 100 rows that the earlier version had dropped.

**Cause.** That version stored no end offsets at DROP TABLE.

**Fix.** CREATE TABLE is refused on a topic of LogLake that has records, no table and no recorded drop, unless it has
`kafka_start`. Starting at the end instead would skip records that were produced after the drop.

**Test.** `SourceTopicsTest.refusesTheRecordsOfATableThatWasDroppedWithoutItsOffsets`.

**Cost.** The user must choose. Such a drop is not detected while another table reads the topic.

**Retest** (independent model tester, operator tools). After an upgrade from 48cf409, a dropped table's topic was refused by the same name, with IF
NOT EXISTS and by other names in a transaction, and kafka_start = 'earliest' returned its 100 rows.
