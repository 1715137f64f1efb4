# N545: a restore that a late drop refused had already written its claim

- **Found by:** an independent model tester, by reading the fix for [LS10](bug-LS10-statements-around-a-restore.md).
- **How it showed:** A `DROP TABLE IF EXISTS` during the restore's wait for a running owner refused the restore only at its last command. Its claim stayed, and would suspend the stopped previous owner at its next start.
- **Cause:** Skipped drops were compared with the backup before the wait, but not after it.
- **Fix:** They are compared again just before the claim.
- **Remainder:** A drop between the claim and the last command still left the claim, as did any other failure there. Such a restore now deletes its claim. It keeps it if the last command may have taken effect.
- **Test:** `SkippedDropsTest.writesNoClaimIfADropDuringTheWaitRefusesTheRestore`, `leavesNoClaimIfADropAfterTheClaimRefusesTheRestore` and `keepsTheClaimOfARestoreWhoseOutcomeIsUnknown`.

**Retest** (independent model tester, restore). A drop during the restore's wait left no claim.

**Retest** (independent model tester, catalog). A drop after the claim refuses the restore and leaves no claim.
