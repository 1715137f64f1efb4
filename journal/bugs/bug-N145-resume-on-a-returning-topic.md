# N145: RESUME INGEST on a topic that returned saved its records twice

**Found by.** An independent model tester, operator tools.

**How it showed.** The only Kafka node started without its disk, and the table was resumed on a new topic. After the disk was put
back, a second `RESUME INGEST` gave 2,000 rows for 1,000 records.

**Cause.** The first statement discarded the positions in the original topic.

**Fix.** It stores them as a table property (`ReplacedPositions`), and a later statement continues from those of the same topic
id. They keep their leader epochs, so a truncation in between stops the partition.

**Test.** `ReturningTopicTest.resumesAfterTheSavedRecordsOfATopicThatReturns`.

**Cost.** One property for each change of topic. Positions that an earlier version discarded are not recovered.

**Retest** (independent model tester, Kafka and ingest). A topic that returned once continued without duplicates, also after partitions were added to
its replacement, but an older copy of it skipped records and a second start on the other disk repeated rows (N171).
