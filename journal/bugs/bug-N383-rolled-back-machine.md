# N383: a catalog that was rolled back together with a blob disk served its old state

- **Found by:** an independent model tester of the fix for LS11.
- **How it showed:** One of three blob nodes was down during an `INSERT`. After a reboot of all machines, the disk of the only catalog member and a second blob node was rolled back, and the third blob node was paused. The catalog served without the row and acknowledged another. The later restore kept that state.
- **Cause:** [An absence was taken for proof](../design/catalog-ownership.md#what-an-absence-proves), twice. The check that ends a suspension listed claims and backups without allowing for a rolled-back blob disk. And a blob disk became *current* by matching the suspended catalog, so the two confirmed each other, and a stricter listing alone would have passed.
- **Fix:** A suspended catalog lists as a restore does. A disk becomes current only beside a catalog in service.
- **Test:** `RolledBackMachineTest`, which now also requires the refusal and the restore. `DiskAdmissionTest.rolledBackDiskDoesNotHideAClaimAfterAReboot` now calls the listing that a suspended catalog uses, after both disks are ready.
- **Cost:** After a reboot of most catalog members and of the blob nodes, the catalog starts only with all of up to five blob nodes. [N515](bug-N515-power-loss-with-a-down-blob-node.md) has the way out.
- **Why no cheaper rule is safe:** Copy the disks of the catalog and of blob node 1 when blob node 3 stops. After the rollback, these three hold the same bytes as after a power failure at the time of the copy. Only node 2 tells the two apart.
- **Option rejected:** The strict listing for every ownership check. A catalog in service is known to be current, and backups would wait for each rebooted blob node.

**Retest** (independent model tester, restore). The rolled-back machine refuses statements, and the restore keeps all rows. It found the outages N515, N517 and N518.
