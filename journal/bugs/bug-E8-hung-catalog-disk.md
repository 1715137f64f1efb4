# E8: a catalog leader with a hung disk stayed in office

- **Found by:** independent model testers, storage and history.
- **Symptom:** No commit for over 300 s while the leader's `fsync` hung. All nodes were up.
- **Cause:** A commit needs the leader's own flush, but its heartbeats do not.
- **Fix:** The supervisor samples four positions every 100 ms: stored term, flushed index, applied index and directory flushes. If one has pending work and does not move in 100 samples,
  the member sends no Raft request and is not ready, until it moves. Any progress resets the count, and a starved process takes fewer samples, so load alone causes no failover.
  The time to encode a snapshot does not count. At most 64 requests of peers wait for the disk.
- **Wrong guess:** Restarting Ratis. Its `close` waits 3 s for the log thread and then frees that thread's native buffer.
- **Test:** `CatalogDiskFaultTest.replacesLeaderWhoseDiskHangs`, `StallDetectorTest`.
- **Cost:** One flush of over 10 s on the leader causes an election.

**Retest** (independent model tester, history check). With disks hung for 330 s on the catalog leader, the Kafka controller, blob and query nodes
(also with an evicting cache) and a writer, no answer was wrong and freshness stayed under 60 s, but a hung blob disk made DDL fail (N74) and a
leader's disk that wrote only every 8 s stopped all commits (N87).
