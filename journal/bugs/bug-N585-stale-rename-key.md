# N585: replacing a table is refused after an earlier swap

**Found by.** An independent model tester of N575's fix, which caused it.

**How it showed.** Two tables on one topic were swapped by renames. Later, `DROP TABLE c; CREATE TABLE c ... kafka_topic = 'c'` in one transaction failed with `22023`. With `kafka_start` it succeeds.

**Cause.** `TopicLifecycle.prepareRename` does not clear the rename key of the new name, so `c` still counts as renamed away.

**Fix.** A rename clears the key of the new name. So does a drop, for keys that earlier versions left. The refusal of N575 is gone with the fix of [N576](bug-N576-failed-drop-skips-records.md).

**Test.** `SourceTopicTest.replacesATableThatAnEarlierSwapRenamed`.

**Retest** (independent model tester, source topics). The original case passes.
