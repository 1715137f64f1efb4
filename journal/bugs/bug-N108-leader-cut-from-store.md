# N108: a catalog leader that was cut only from the blob nodes stayed in office

- **Found by:** an independent model tester, history check.
- **Symptom:** DDL and imports failed with `58030` throughout the cut, although both followers reached every blob node.
- **Cause:** Only the leader writes backups, and a failed backup never ended its term.
- **Fix:** After a failed backup, the leader lists its claims. If that fails too, it asks its peers to do the same (`catalog.check_health`).
  It resigns as in N87 once the peers that succeed are a majority in three consecutive checks (`ResignationPolicy`).
  A store that is down has no such peers, and a full one still answers the leader's listing.
- **Test:** `ResignationTest`. With separate processes and a 150 s cut, the leader resigned after 19 s, and three statements failed.
- **Cost:** One new call, and one election. The leader stays if one of its two peers is also down, slow, cut off or of an earlier version.
- **Bound:** That is two faulty members of three, which is not a minority, so no promise covers it. Nothing is lost, and statements fail with `58030`. Whenever the faulty
  members, the leader included, are a minority, the others are the majority that the rule needs. `ResignationTest` shows that for five members with a second one down.

**Retest** (independent model tester, history check). With the catalog leader cut from the writers and the only blob node for 330 s under load, it
resigned after 19 s; three DDL statements and one import failed in the first 51 s and none later, and the history check found no violation.
