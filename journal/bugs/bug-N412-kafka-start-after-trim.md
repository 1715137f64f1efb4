# N412: after a trim, a `kafka_start` time started at the end of the topic

**Found by.** An independent model tester.

**How it showed.** With the bundled Kafka and default settings, a second table that was created within 10 s of a trim lacked 6,361 records.

**Cause.** A segment below the log start exists until Kafka's next retention check, and Kafka searched only that one. See [N411](bug-N411-kafka-start-skips-partition.md), which has the fix and its cost.

**Test.** The second case of `TableStartTest.startsInALaterSegmentIfTheFirstRecordOfThatTimeWasDeleted`.
