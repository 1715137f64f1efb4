# N695: a new table under a dropped table's last name reads its rows (open)

**Found by** the fix of [N710](bug-N710-rename-and-drop-of-an-earlier-version.md), as its remainder. An independent model tester found the variant with a swap.

**How it showed.** 53112ab3 renamed `c` to `c_old` and dropped it in one transaction. After the upgrade, a new `c` was created and dropped. A new `c_old` on that topic then read the dropped rows.

**Cause.** The earlier version stored the drop under `c`, and only the rename key of `c` led to `c_old`. A drop of `c`, a rename from or to `c`, or a new table with an intermediate name replaced such a key.

**Failed fix** (8cd50537, reverted). Before `TopicLifecycle` changes a rename key, each name to which it leads from an ambiguous drop gets `DroppedRecords` with `lacksEndOffsets`, and keeps its offsets.
That is the existing value of a drop that did not reach Kafka, so the name's next table needs `kafka_start`. No key or field is new.

**Rejected.** Copying the end offsets to the last name: the drop may have been an ordinary one of `c`, and the new table would skip records.

**Retest** (independent model tester, import and table histories). In 264 histories, that fix left a wrong start and caused another: [N965 to N967](bug-N965-drop-fix-reverted.md). It was reverted.

**Test.** `TableHistoryTest.refusesTheLastNameAfterTheFormerNameIsDroppedAgain` is expected to fail.

**Without a possible fix.** If the earlier version itself created the new `c`, as in a transaction that renames `c`, creates `c` and drops `c_old`, it deleted the rename key. The stored values then equal those after `DROP TABLE c; CREATE TABLE c`,
where a new `c_old` must read the whole topic. No value names `c_old`, so no fix exists.
`TableHistoryTest.refusesTheLastNameAfterAnEarlierVersionDeletedTheRenameKey` is expected to fail.
