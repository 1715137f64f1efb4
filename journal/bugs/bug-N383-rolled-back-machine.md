# N383: a catalog that is rolled back together with a blob disk can serve its old state (open)

- **Found by:** an independent model tester of the fix for LS11.
- **How it showed:** One of three blob nodes was down during an `INSERT`. After a reboot of all machines, the disk of the only catalog member and a second blob node was rolled back, and the third blob node was paused. The catalog served without the row and acknowledged another. The later restore kept that state.
- **Cause:** The ownership check lists claims and backups without allowing for a rolled-back blob disk.
- **Fix:** None. With the stricter listing of a restore, a rebooted cluster would need all three blob nodes to start.
- **Test:** `DiskAdmissionTest.rolledBackDiskDoesNotHideAClaimAfterAReboot`, an expected failure.
- **Cost:** None.
