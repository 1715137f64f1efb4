# C5: a full disk emptied the vote file and the Raft snapshots

- **Found by:** an independent model tester, storage.
- **Symptom:** After an election or a Raft snapshot on full disks, `raft-meta` or the snapshots had 0 bytes on all members, and the catalog never started again.
- **Cause:** Ratis's `AtomicFileOutputStream.close` renames the temporary file even after a failed write. Ratis uses it for the vote file, two member lists and
  snapshot digests, and we used it for snapshots. A failed write of the vote file also ends the election thread, and a follower then acknowledged a term that it had not stored.
- **Fix:** A failed snapshot is aborted, and tried again after 10 s. Ratis has no hook for its own writes, so `RatisDirectory` repairs them before each start. The vote file gets the
  highest term of the witness and the log, and a vote for the member itself. No reply depends on a term that is not stored, and a member restarts Ratis if such a term remains for 10 s.
  The chunks of failed snapshot installations are deleted.
- **Rejected:** A free-space check before each write is a race. Shadowing Ratis's class would depend on the order of the class path.
- **Test:** `CatalogDiskFaultTest.startsAfterFailedWritesLeftEmptyFiles` and `electsLeaderAfterWriteOfVoteFileFailed`, `RatisInstanceTest.acknowledgesNothingInTermThatItCouldNotStore`.
- **Cost:** None in format or speed. A member whose Ratis server restarts is not ready meanwhile.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of C5.
