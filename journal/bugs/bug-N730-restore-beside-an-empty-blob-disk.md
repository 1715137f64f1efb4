# N730: beside an empty blob disk, a restore keeps a rolled-back catalog

**Found by.** An independent model tester of the fix for [N517](bug-N517-lost-blob-node-after-a-power-loss.md).

**How it showed.** One blob node was down during an `INSERT`. The disks of the catalog and of a second blob node were rolled back, and the third started with an empty disk.
`loglake catalog restore` reported that no backup is newer than the catalog's own state, and the table lacked the row.

**Cause.** N517's fix recorded the disks from before a suspension, but only the ownership check used them. A restore of the catalog's own state expected the disks that were registered at present, the empty one among them.

**Fix.** Such a restore expects the disks of the suspension too.

**Test.** `RolledBackMachineTest.restoresItsOwnStateOnlyBesideTheBlobDisksFromBeforeTheSuspension`.

**Cost.** If one of three disks is really lost in that state, the restore needs `--backup`, as the manual already says.

**Retest** (independent model tester, cache and restore). The plain restore is refused, and names `--backup` and the node. With the original disk back, it returns both rows.
