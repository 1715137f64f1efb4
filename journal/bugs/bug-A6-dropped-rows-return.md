# A6: a new table reads dropped records, or misses trimmed ones

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** After DROP TABLE and CREATE TABLE there were 4 rows instead of 2. A second table on a trimmed topic
had 4 of 4 million rows.

**Cause.** Every new table started at the earliest offset that the topic still held.

**Fix.** DROP TABLE stores the topic's end offsets, and a table of the same name starts there. A table that cannot start
at its required offsets is refused on LogLake's topics, and gets a notice on others.
[source-topics.md](../design/source-topics.md) has the alternatives.

**Test.** `SourceTopicTest.keepsDroppedRowsDroppedAndKeepsLaterRecords` and `refusesASecondTableOnATrimmedTopic`;
`WriterTest.stopsIfItsOwnTopicIsTrimmedBeforeTheFirstRead`.

**Cost.** One catalog property for each dropped table name, and the option `kafka_start`. DROP TABLE waits up to 10 s
for a Kafka that is down.

**Retest.** A new independent model tester (Kafka and writers) found no new bug in a brief trial, which may not have covered every part of A6.
