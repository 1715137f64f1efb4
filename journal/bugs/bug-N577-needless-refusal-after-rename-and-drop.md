# N577: `CREATE TABLE` is refused after a rename and a drop in its transaction

**Found by.** An independent model tester of N550's fix.

**How it showed.** On a trimmed topic, `RENAME c TO b; DROP TABLE b; CREATE TABLE b ... kafka_topic = 'c'` in one transaction fails with `22023`. With a commit before the last statement it succeeds.

**Cause.** `TopicLifecycle.findRequiredStartOffsets` reads the catalog, and misses the drop's offsets in the batch. So does `hasRecordsOfIncompleteDrop`; one try with Kafka paused showed no dropped row returning.

**Fix.** That of [N576](bug-N576-failed-drop-skips-records.md). `CREATE TABLE` reads the offsets through its batch.

**Test.** `SourceTopicTest.startsAfterATableThatItsTransactionRenamedAndDroppedOnATrimmedTopic`.

**Retest** (independent model tester, source topics). The original case passes.
