# N85: a hung spill disk blocked a node's RPC event loop

- **Found by:** an independent model tester, memory.
- **Symptom:** With one of two query nodes' disks frozen during a join, the statement ran until its timeout, and scans on the healthy node took up to 9 s instead of 0.1 s.
- **Cause:** Spill I/O had no timeout, and held monitors that the event loop needs to cancel or release a query.
- **Fix:** Spill I/O goes through `DiskTimeout` and holds neither the file's nor the account's monitor. A background thread closes files.
  After 10 s the task fails as unavailable, so it reruns on another node. While a call is overdue, the node also refuses to hold exchange outputs for other coordinators:
  partitioning them can spill, which would fail their readers in every attempt.
- **Test:** `HungSpillDiskTest`.
- **Cost:** A thread hand-off for each extent. If one read or write takes over 10 s on the coordinator or on the only query node, the statement can fail with `58030`.
- **Limits:** Until the timeout, other scans on that node can still wait, for up to 10 s.

**Retest** (independent model tester, query execution). With one of three query nodes' disks frozen during concurrent spilling joins, aggregations and
windows, all answered rightly within 14 s and no memory or spill file leaked; a sort that the frozen node coordinated failed with 58030, as
documented.
