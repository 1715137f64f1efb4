# N171: the only Kafka node's truncation check ignored topic ids

**Found by.** An independent model tester, in the fix of N145.

**How it showed.** An older copy of a disk returned after a `RESUME INGEST`, its log grew again, and the next one skipped 100
records. A start on the disk with the other topic of that name stopped the table as truncated, and resuming repeated 200 rows.

**Cause.** The check compared the table's current positions with any directory of the topic's name, and ignored `ReplacedPositions`.

**Fix.** It checks the positions with the disk's topic id. A replaced position beyond the log is lowered to its end.

**Test.** `LogDirectoryTest.checksThePositionsOfTheTopicOnTheDisk`.

**Cost.** None.

**Open.** With the disks swapped twice within seconds, one run of five still stopped the table as truncated. Its logs were not kept.
From reading: a writer that fetched from the other topic checks the topic id afterwards, and retries that check until Kafka answers,
by when the original disk can be back (`SessionStarter.handleMissingOffset`). No fix was tried, and no test shows it.
