# N18: a table that was dropped before the upgrade returns with its rows

**Found by.** An independent model tester, operator tools.

**How it showed.** A re-created table had the 100 rows that the earlier version had dropped.

**Cause.** That version stored no end offsets at DROP TABLE.

**Fix.** CREATE TABLE is refused on a topic of LogLake that has records, no table and no recorded drop, unless it has
`kafka_start`. Starting at the end instead would skip records that were produced after the drop.

**Test.** `SourceTopicsTest.refusesTheRecordsOfATableThatWasDroppedWithoutItsOffsets`.

**Cost.** The user must choose. Such a drop is not detected while another table reads the topic.
