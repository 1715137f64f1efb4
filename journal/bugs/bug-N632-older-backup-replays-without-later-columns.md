# N632: the replay after the restore of an older backup lost the values of later columns

**Found by.** An independent model tester, by reading the fix of N345, which caused it.

**How it showed.** `catalog restore --backup` named a backup from before an `ADD COLUMN`. Repeating that statement failed with `58030` until the replay had ended, so the replayed rows had NULL in the column.

**Cause.** N345's refusal assumes that the restored columns are those with which the records were first saved. That holds only for the newest backup.

**Fix.** A restore records whether it passed over a newer backup. If so, columns and decoding options can change during the replay. The operator stops the writers for the restore, and repeats the statements before starting them.

**Test.** `RestoreWindowTest.recordsWhetherTheRestorePassedOverANewerBackup`, `ReplayCheckTest.acceptsAColumnChangeButNoTruncationAfterTheRestoreOfAnOlderBackup`.

**Cost.** After such a restore, a column of the wrong type rejects replayed records, as it would new ones. If the newer backups were deleted before the restore, the refusal stays.

**Retest** (independent model tester, source topics). An older backup allows column changes, with right values. A later restore of the newest refuses them again.

The fix broke `RestoreScenario`, which expected the refusal. It now expects it after a restore of the newest backup. The first rewrite could no longer detect a reused field id; a tester saw that, and it queries the first added column again.
