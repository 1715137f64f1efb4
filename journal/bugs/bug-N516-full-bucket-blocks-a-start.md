# N516: with a full bucket, a query node with another endpoint never started

- **Found by:** an independent model tester of the fix for [LS15](bug-LS15-process-with-another-store.md).
- **How it showed:** A query node whose `s3.endpoint` was another name of the members' server restarted while the bucket was full. Its SQL port stayed closed, so nobody could read or drop a table.
- **Cause:** The start waited for the write of a probe, although only writes need that proof.
- **Fix:** If the store has the members' claims and refuses the probe as full, the process starts. Its writes first repeat the comparison, until one succeeds. Files are immutable, so a read from a copy is right or fails.
- **Option rejected:** Remembering a confirmed endpoint in the data directory. New query nodes and tools have none.
- **Test:** `S3StorageTest.refusesAProcessWithAnotherStore`, with an endpoint that is full, then a mirror, then a gateway.
- **Cost:** A process on a full mirror starts, and then fails its writes instead of exiting.

**Retest** (independent model tester, restore). A writer and a query node on a full copy of the bucket wrote and deleted nothing there.
