# F13: the manual names ALTER TABLE SET (kafka_topic)

**Found by.** An independent model tester, ingest.

**How it showed.** The manual gave the statement as a way to replace a topic, and it fails with 0A000.

**Cause.** The option is immutable, and the manual was wrong.

**Fix.** The manual no longer names it.

**Test.** `SourceTopicTest.refusesToChangeTheTopic` pins the behaviour.

**Cost.** None.
