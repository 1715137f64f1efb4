# N585: replacing a table is refused after an earlier swap

**Found by.** An independent model tester of N575's fix, which caused it.

**How it showed.** Two tables on one topic were swapped by renames. Later, `DROP TABLE c; CREATE TABLE c ... kafka_topic = 'c'` in one transaction failed with `22023`. With `kafka_start` it succeeds.

**Cause.** `TopicLifecycle.prepareRename` does not clear the rename key of the new name, so `c` still counts as renamed away.

**Fix.** None yet; clearing that key is the likely one. N575's fix stays, because it prevents a silent loss.

**Test.** `SourceTopicTest.replacesATableThatAnEarlierSwapRenamed`, expected to fail.
