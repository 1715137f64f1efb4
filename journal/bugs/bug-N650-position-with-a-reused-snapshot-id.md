# N650: a blob disk's position could name a snapshot of another history

- **Found by:** an independent model tester, by reading the fix for [CH17](bug-CH17-cold-start-without-three-nodes.md).
- **How it showed:** Only in a test. A catalog that resumes after a rollback, unnoticed or through `catalog.trust_local_state`, uses the lost snapshot ids again. A disk with such an id in its position then passed for one that was in service after the new commits.
  A loss also needs old copies of the other live disks, and all nodes of a new file down.
- **Cause:** The position identified its snapshot by incarnation and id, and only a restore changes the incarnation.
- **Fix:** The position also has the snapshot's commit time, which must match.
- **Test:** `RequiredObjectsTest.visitsNoFileOfAnotherCommitWithTheSameSnapshotId`.
- **Cost:** A position without that field admits no disk. An admitted disk replaces it within a second.

**Retest** (independent model tester, catalog). A cold start of four of seven nodes still takes writes. A reused snapshot id was not run.

**Retest** (independent model tester, operator's tools). With a reused snapshot id and only the old position files put back, the write was refused; the control's succeeded.
