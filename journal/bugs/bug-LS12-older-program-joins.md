# LS12: an older program worked beside an upgraded cluster

- **Found by:** an independent model tester, operator tools.
- **How it showed:** A writer of e72d234 saved NULL in `PATH` columns. Its query node showed a dropped column, and its `catalog restore` brought that column back.
- **Cause:** Older programs ignore unknown fields, and only `cluster start` and `cluster restart` compared `COMPATIBILITY_VERSION`.
- **Fix:** The version byte of the RPC handshake is now that version. Every earlier program sends and requires 1, so both ends refuse, whatever the role or tool.
- **Test:** `RpcTest.rejectsPeerOfAnEarlierVersion`.
- **Cost:** A changed protocol: all nodes and tools must be upgraded together, as this release already required.

**Retest** (independent model tester, restore and upgrade). `node list` of 53112ab3 was refused, and so was `cluster restart`. Clusters of 53112ab3 and e72d234 opened whole after a stop, a kill and a restore.
