# WA20: a new table reads a renamed table's topic

**Found by.** An independent model tester, by reading.

**How it showed.** After `RENAME TO`, a new table with the old name and no options got all records of the renamed one.

**Cause.** The renamed table keeps its topic, whose name is also the new table's default.

**Fix.** `CREATE TABLE` is refused until it has `kafka_topic` or `kafka_start`. Either could be meant: producers still write to that
topic, so another default name would give an empty table.

**Test.** `TableStartTest.sharesTheTopicOfARenamedTableOnlyOnRequest`.

**Cost.** Such a statement needs one more option.

**Retest** (independent model tester, sources, console and access). Renames and swaps were refused as documented.
