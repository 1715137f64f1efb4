# N9: backups stop while half of the blob nodes are down (partly open)

- **Found by:** an independent model tester, operator tools. The fixes of A1 and C2 caused it.
- **Symptom:** With three of six blob nodes down, no backup was written. After a reboot of the catalog every statement failed, while `/ready` was 200.
- **Cause:** Backups and claims are written to, and listed from, a majority of the registered blob nodes.
- **Fix:** A query node is not ready while the catalog is suspended.
- **Still open:** Without that majority, backups, garbage collection and trimming wait, DDL reports `58030`, and a rebooted catalog stays suspended. If one half could write a backup, a restore or a second owner that reaches only the other half would miss it, which is C2. Decommissioning lost nodes lowers the majority.
- **Test:** `CatalogRestoreTest` for readiness. `CatalogObjectAvailabilityTest` is expected to fail.
- **Cost:** A load balancer has no query node during a suspension.
