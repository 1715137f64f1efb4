# N321: copying a peer's metadata log erased a controller's vote

**Found by** reading, as a model tester's lead. No run has shown two leaders in one epoch.

**How it showed.** The copy replaced `quorum-state` by the peer's, even if that had an earlier epoch or another vote, so the controller could vote twice in one epoch. It also deleted the local log before it wrote the new one, so a full disk left none.

**Cause.** The copy was written for an emptied disk, and later used after every reboot.

**Fix.** `MetadataLogReplacement` writes the copy to another directory, keeps the local election state unless the peer's is later, and then renames both directories.

**Test.** `MetadataLogReplacementTest`.

**Cost.** The copy needs space for two metadata logs.

**Retest** (independent model tester, Kafka). After a cut and a reboot of two or three nodes, Kafka served within 35 s.
