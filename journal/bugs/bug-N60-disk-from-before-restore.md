# N60: one member's disk from before a restore stopped the catalog

- **Found by:** an independent model tester, operator tools.
- **Symptom:** With a higher term on the old disk, no member led. With an equal term, the member joined with a divergent state and suspended the catalog once it led.
- **Cause:** Emptied members start a new log at term 1, and nothing tied a directory to its log. Recovery compared the terms and positions of unrelated logs.
- **Fix:** The random table id offset of the first command identifies a log. A member stores it once that is committed, in its directory and its witness, and reports it in probes.
  Recovery ignores a witness or a peer of another log, and a member moves its directory aside if a majority has another one.
- **Test:** `CatalogRecoveryTest.replacesDiskFromBeforeTheMembersWereEmptied`.
- **Cost:** One more file. A directory of an earlier version that starts without a witness, after the others have recovered on this one, is copied from the leader again.
  If no log has a majority, the members wait until the operator empties the old directories.
- **Limit:** A directory of an earlier version has no stored id, so it can go unnoticed if the other members are recovering too.

**Retest** (independent model tester, storage). After a restore under load, one member got a disk from before it five times (of this and of both
earlier versions, alone, with the others restarting, and without witnesses); the catalog continued each time with the current tables and every record.
