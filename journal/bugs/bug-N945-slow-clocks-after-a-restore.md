# N945: after a restore, slow clocks confirm each other (open)

**Found by.** An independent model tester, by reading the fix of [N731](bug-N731-slow-minority-confirms-the-clock.md); a model developer reproduced it.

**How it showed.** Three of seven hosts started with an empty catalog, two of them 40 days slow, and the catalog was restored. They acknowledged an `INSERT`.
Their clocks were corrected, and the others started. A retention of 30 days deleted the new row within 45 s. With right clocks it stayed.

**Cause.** A restore keeps the nodes that have registered again, not those of the backup. `ClusterClock` therefore takes a majority of those for a majority of the cluster.

**Fix.** None was tried, because it changes a stored format and the restore. The restore would record the backup's host count, and the clock would need a majority of that count until a timeout, as `PeerTime` waits for a second host.
Refusing rows while the clock is behind the backup's last commit is no fix: the next commit replaces that time, and a backup from a fast clock would stop ingest.

**Test.** `PeerClocksTest.clusterClockIsNotConfirmedByASlowMinorityAfterARestore` is expected to fail. A fix must give its clock the backup's host count.
