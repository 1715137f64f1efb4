# N89: decommission counted corrupt replicas as surviving copies

- **Found by:** a lead from the fix of C6, confirmed by a model developer with the test below.
- **How it showed:** A file whose only intact replica was on a stopped node passed the check for removing that node.
- **Cause:** The check asked whether a replica exists, so it missed corruption that no read or scrub had found.
- **Fix:** For a file with fewer than three live replicas, one of them must pass its checksums. Draining a live node already verified them.
- **Test:** `BlobRecoveryTest.countsNoCorruptReplicaAsASurvivingCopy`.
- **Cost:** The live nodes read about as many bytes as the stopped nodes hold. Files with three live replicas are not read, because that would read the whole store.

**Retest** (independent model tester, operator tools). With one bit flipped near the end of both live replicas of a file, removing its stopped third
holder was refused, and draining that node after its restart left the table intact.
