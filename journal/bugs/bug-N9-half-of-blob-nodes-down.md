# N9: backups stop while half of the blob nodes are down (partly open)

- **Found by:** an independent model tester, operator tools. The fixes of A1 and C2 caused it.
- **Symptom:** With three of six blob nodes down, no backup was written. After a reboot of the catalog every statement failed, while `/ready` was 200.
- **Cause:** Backups and claims are written to, and listed from, a majority of the registered blob nodes.
- **Fix:** A query node is not ready while the catalog is suspended.
- **Still open:** Without that majority, backups, garbage collection and trimming wait, DDL reports `58030`, and a rebooted catalog stays suspended. If one half could write a backup, a restore or a second owner that reaches only the other half would miss it, which is C2. Decommissioning lost nodes lowers the majority.
- **Losing sequence without the majority:** Nodes A to C store backup 2 while D to F are down. Kafka is trimmed up to it. The catalog is lost, A to C stop and D to F start.
  A restore lists only backup 1, and its catalog later collects the files of backup 2 as orphans. Writing to half and listing from a majority would be safe,
  but gains nothing: the leader must itself list the claims after each backup, to see a takeover. Waiting loses nothing, because Kafka keeps the records since the last backup.
- **Listing from half as well:** A half does see every claim that a majority stored, but not the claims that another half stored. Let a copy of the catalog's disk, or a rolled-back one, reach only D to F,
  while the original reaches A to C. Each stores backups, sees no foreign claim, and trims Kafka up to its own backup, so neither history can be completed. A tie-breaker node would serve
  only one of the halves, and leave a backup on one disk fewer than the [rollback allowance](bug-N383-rolled-back-machine.md) assumes. A rebooted catalog must stay suspended for the reason of N383.
- **Test:** `CatalogRestoreTest` for readiness. `CatalogObjectAvailabilityTest` is expected to fail.
- **Cost:** A load balancer has no query node during a suspension.
