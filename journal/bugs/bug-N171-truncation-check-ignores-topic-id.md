# N171: the only Kafka node's truncation check ignored topic ids

**Found by.** An independent model tester, in the fix of N145.

**How it showed.** An older copy of a disk returned after a `RESUME INGEST`, its log grew again, and the next one skipped 100
records. A start on the disk with the other topic of that name stopped the table as truncated, and resuming repeated 200 rows.

**Cause.** The check compared the table's current positions with any directory of the topic's name, and ignored `ReplacedPositions`.

**Fix.** It checks the positions with the disk's topic id. A replaced position beyond the log is lowered to its end.

**Test.** `LogDirectoryTest.checksThePositionsOfTheTopicOnTheDisk`.

**Cost.** None.

## Second cause: writers fetched by topic name

**How it showed.** With the disks swapped twice within seconds, one run of five still stopped the table as truncated. That run's logs
were not kept. A writer that was paused in `SessionStarter.handleMissingOffset` during the second swap showed the same error.

**Cause.** A writer that fetched from the other topic checked the topic id afterwards, by when the original disk could be back.

**Fix.** A fetch names the topic by id (version 13), so a broker with the other topic refuses it. Confirming a missing offset with a
second fetch was rejected: a truncated log can grow past the offset in between.

**Test.** `ExternalCorruptBatchTest.fetchesNothingFromAnotherTopicWithTheSameName`.

**Limit.** An external Kafka before 3.1 has no fetch by id, so the race remains there.

**Retest** (independent model tester, operator tools). RESUME INGEST after the only Kafka disk returned gave exact rows, also with short trimming
intervals, but one start on an older copy in between made it repeat rows (N190).

**Retest** (independent model tester, Kafka and ingest). The only Kafka node alternated six times between two disks while ten tables were randomly
resumed, re-created or left stopped; all rows were exact.

**Retest** (independent model tester, Kafka and ingest). With fetches by id, 150 topic deletions or re-creations with RESUME INGEST (two
tables a topic, broker restarts; bundled and Kafka 3.9.1 with ZooKeeper) gave exact rows, as did fault histories on bundled, 2.8.2, mixed
2.8.2/3.9.1 and 4.1.0 (message format 2). The disk swap was not rerun; a Kafka upgrade that assigns ids duplicates rows (N202).

**Later.** Closed by [source-positions.md](../design/source-positions.md).
