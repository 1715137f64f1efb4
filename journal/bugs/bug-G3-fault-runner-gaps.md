# G3: faults that the fault runner lacked

**Found by.** Independent model reviewer, by reading.

**How it showed.** `bench faults` passed while hung disks, corrupt Kafka batches, user changes and restores broke promises.

**Cause.** It had no such fault or request.

**Fix.** New kinds: `roll_back_catalog` with a restore, `second_owner`, `hang_disk` and `corrupt_log`. `--ddl` adds table, user and retention
changes. A seed does not draw the last two kinds, so that it keeps its faults. `fsfreeze` needs root, so a Java agent hangs the disk.

**Test.** `FaultRunnerTest.keepsEveryRecordAndDefinitionThroughHungDisks`, `DiskAgentTest`.

**Cost.** About a minute of one CI fork.

**Limits.** Each process still has one role, as in every local cluster; the independent history checks ran processes with several.
The CI test of cuts is skipped without user namespaces.

**A red run.** With a load of 150 to 200 on 32 cores, `keepsEveryRecordThroughCrashesAndRestartOfAllNodes` reached the 180 s timeout for programs
after its last fault, while it wrote or checked its history. The disk agent then rewrote classes at every node start, also in runs without
`hang_disk`. It is now attached only for that fault; its share of the delay was not measured. The saved history passed the checker.
The timeout is unchanged.
