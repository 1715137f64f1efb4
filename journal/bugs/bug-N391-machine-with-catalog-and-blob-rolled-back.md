# N391: a catalog that is rolled back together with a blob disk loses acknowledged changes

**Found by.** The independent model tester of the fix of [LS11](bug-LS11-rolled-back-blob-disk.md).

**How it showed.** The only catalog member shared a disk with one of three blob nodes, and another blob node missed an `INSERT`. After a reboot, that disk was rolled back
and the third blob node paused. The catalog served without the row, and a later restore lost it without a notice. 53112ab3 does the same.

**Cause.** By reading: the ownership check that ends a suspension lists claims and backups with a quorum that allows for no rolled-back disk.

**Fix.** None yet. A stricter listing would keep a rebooted catalog suspended while one of three blob nodes is down.

**Test.** `RolledBackMachineTest`, expected to fail. A mock of the store returns the stale listing.

This is the same bug as [N383](bug-N383-rolled-back-machine.md), which tests its blob side.
