# N88: a catalog leader that was cut only from the writers stopped ingest

- **Found by:** an independent model tester, history check.
- **Symptom:** No partition committed for over 300 s, although the writers reached both followers.
- **Cause:** The members still reached the leader, so it stayed in office, and clients could only call it directly.
- **Fix:** After a read finds no leader, a client calls the silent members through one that answered (`MemberRouter`). Each read also tries the direct route, and returns to it once it works.
- **Test:** `ReplicatedCatalogTest.servesClientThatIsCutOnlyFromLeader`.
- **Cost:** Two new calls, and one more hop during such a cut.

**Retest** (independent model tester, history check). With the leader's node cut from the writers and the blob and query nodes for 330 s, freshness
stayed within 62 s, without a stale read or duplicated row, but DDL and imports failed throughout (N108).
