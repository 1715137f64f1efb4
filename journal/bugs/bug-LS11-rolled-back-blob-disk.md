# LS11: a rolled-back blob disk counted as intact

- **Found by:** an independent model tester, operator tools. [N174](bug-N174-replaced-disk-ready-without-last-replica.md) had left the third case open.
- **How it showed:** With one disk rolled back and another node paused, a restore took a stale backup, and garbage collection then deleted an acknowledged row. Such a disk was also ready without a file of an earlier snapshot, or one that it had held by handoff, so replacing the next disk lost the file.
- **Cause:** Nothing told a rolled-back disk from a restarted one, so both got the lenient rules that a restart needs for availability.
- **Fix:** `DiskWitness` keeps a fingerprint of the disk's paths in `catalog.witness_directory`. A disk that does not match it, until it has caught up with a catalog in service:
  - counts as lacking for the listings of a restore, up to the two disks that the store tolerates;
  - is not ready while any file of a retained snapshot is unavailable, though it takes writes as before;
  - copies the markers again.

  The listing of `--omit-missing-files`, and the choice of a suspended catalog's own state, had the same gap and use the same check.
- **Options rejected:** A fingerprint in the catalog at shutdown is missing after a kill, and at a restore. Requiring every node for each restore would refuse the common loss of one machine.
- **Test:** In `DiskAdmissionTest`: `restartedDiskCountsForTheListingOfARestoreUnlessItIsRolledBack`, `rolledBackDiskWaitsForTheOnlyOtherHolderOfAReplacedObject`, and `rolledBackDiskWaitsForAHandoffReplicaWhileAllTargetsAreDown`, which was expected to fail.
- **Cost:** One write to a memory file system for each stored or deleted object. After a reboot, a restore beside a lost blob node needs `--backup PATH` in a store of up to six nodes, and a node is not ready while all targets of a file are down.

**Retest** (independent model tester, restore and upgrade). Right with five blob nodes in a cold start, a rolling restart, a replaced disk and a restore with two down. A blank disk that registers first, and a machine that is rolled back with the only catalog member, can still lose an acknowledged row.
