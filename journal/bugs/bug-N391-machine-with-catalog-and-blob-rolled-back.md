# N391: a catalog that was rolled back together with a blob disk lost acknowledged changes

**Found by.** The independent model tester of the fix of [LS11](bug-LS11-rolled-back-blob-disk.md).

**How it showed.** The only catalog member shared a disk with one of three blob nodes, and another blob node missed an `INSERT`. After a reboot, that disk was rolled back
and the third blob node paused. The catalog served without the row, and a later restore lost it without a notice. 53112ab3 does the same.

**Cause, fix and cost.** Those of [N383](bug-N383-rolled-back-machine.md), which is the same bug.

**Test.** `RolledBackMachineTest`. A mock of the store returns the stale listing.
