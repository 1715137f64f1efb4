# B7: a reboot while another of three catalog members is down (open)

- **Found by:** a model tester. An independent model tester, operator tools, showed that it remains with three members.
- **Symptom:** Member A is down, and B reboots with an intact disk. Statements fail with `58030` until A returns, although C runs.
- **Cause:** The reboot deletes B's witness, so B cannot prove that its disk was not rolled back.
- **Why no fix is safe:** This sequence is within the promise that commits survive a rolled-back minority:
  1. All three hold entries 1 to 10. B's disk is copied.
  2. C is cut off. A and B commit entries 11 to 20.
  3. A fails, B reboots from the copy, and C's network returns.

  B and C now hold the same bytes as if step 2 had committed nothing, which is the harmless case. A rule that continues there loses entries 11 to 20 here.
  [Other evidence](../design/catalog-recovery.md#a-reboot-while-another-of-three-members-is-down) does not separate the two in general.
- **Continuing under a suspension is not safe either:** B and C could compare themselves with the store, as after a reboot of all machines. That finds every lost statement, because statements wait for a backup.
  It misses the checkpoints since the last claim. Their rows were saved and seen, would vanish until Kafka is read again, and for good if its retention has passed. A minority of bad disks must not cause that.
- **Test:** `CatalogRecoveryTest.recoversRebootedMemberOfThreeWhileAnotherStaysDown` is expected to fail. `keepsCommitsWhenDamagedMemberRestartsWithStaleMember` runs the losing sequence.
- **Cost:** Availability. Five members continue in this case.
