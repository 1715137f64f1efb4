# F3: a node that was cut off from the catalog stayed ready

- **Found by:** an independent model tester, operator tools.
- **Symptom:** `/ready` was 200 on a node that the catalog listed as down and whose statements all failed.
- **Cause:** Readiness read the node's own replica, which a cut stops before it can show the node as down.
- **Fix:** It also needs a heartbeat that the leader received within `catalog.node_timeout`.
- **Test:** `ReplicatedCatalogTest.reportsCutOffNodeAsNotReady`.
- **Cost:** No node is ready while the catalog has had no leader for that long. No statement succeeds then either.
