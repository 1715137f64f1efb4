# N710: a rename and drop in one transaction of an earlier version misplaced later tables

**Found by.** An independent model tester of the fix of [N576](bug-N576-failed-drop-skips-records.md).

**How it showed.** 53112ab3 ran `ALTER TABLE c RENAME TO c_old; DROP TABLE c_old` in one transaction, while another table read the topic. After the upgrade, a new `c` skipped three records, and a new `c_old` read the dropped rows.

**Cause.** That version stored `DroppedRecords` under `c` ([N486](bug-N486-rename-and-drop-in-one-transaction.md) has the fix for new drops). The value looks like that of an ordinary drop of `c`.

**Fix.** If a name has such a value and a rename key, `CREATE TABLE` needs `kafka_start`, unless a renamed table has inherited that drop and so is younger. The same holds for the names to which the rename keys lead,
unless their own drop ended at the same offsets or later. The key stays when a table takes the old name.

**Test.** `TableHistoryTest.refusesBothNamesAfterARenameAndDropOfAnEarlierVersion` and `startsAfterADropOfAnEarlierVersion`.

**Cost.** An ordinary drop of an earlier version, followed by a create and a rename, can need `kafka_start` too, if the earlier version did the rename, or the renamed table is dropped.

**Remainder.** A later table named `c` can remove the evidence: [N695](bug-N695-last-name-reads-dropped-rows.md).

**Retest** (independent model tester, clock). The reproduction passes. 22 histories showed needless refusals ([N802](bug-N802-ordinary-histories-need-kafka-start.md)) and one wrong start, a variant of N695:
a transaction of the earlier version swaps `c` and drops `c_old`, and after the swapped-in `c` is dropped, a new `c_old` reads the dropped rows.
