# N141: one fast machine of two expired all rows

- **Found by:** an independent model tester, operator tools. These are gaps in the fixes of A4 and N97.
- **Symptom:** The planner's machine was 30 days ahead, and `retention` was 7 days. All 1,000 new rows were deleted if its processes advertised a name and an
  IP address, or if the catalog was restored while the other machine was down.
- **Cause:** Hosts were compared by spelling, so a process on the planner's machine confirmed its clock. A restored catalog lists only the nodes that have
  registered again, so the cluster seemed to have one host.
- **Fix:** Nodes whose names the planner resolves to one address are one host (N164 corrected a first version). The planner records in a property,
  which backups hold, that the cluster has several hosts, and waits for a second one after a restore (`PeerTime`). A reading from before a restore is not used after it.
- **Rejected:** The lower of two middle clocks would let one slow host of three stop retention, and not help while the other machine is down.
  Restoring the backup's nodes as `DOWN` would count lost blob nodes toward the majority.
- **Test:** `PeerClocksTest.countsTwoNamesOfOneAddressAsOneHost`, `PeerTimeTest`.
- **Cost:** One property, which earlier versions ignore. A cluster of several hosts that is restored onto one expires nothing for a day.
  After that it is a cluster of one host, which has one clock. Backups of earlier versions lack the property, and two IP addresses of another machine count as two hosts.

**Retest** (independent model tester, storage). A fast machine with two host names kept all rows through two restores and a planner restart while the
other machine was down, but machines that resolve their own names to 127.0.1.1 counted as one host and lost all rows (N164).
