# N960, N961: with right clocks, ingest waits for hosts that are gone

**Found by.** An independent model tester of the first fix of [N801](bug-N801-slow-clocks-after-a-long-stop.md), which caused both. No release has them.

**How it showed.** A table with `retention` ingested nothing, or stopped at one invalid record, and `INSERT` failed with `58030`. N960: a query node was twice replaced at a new address.
N961: the catalog restarted while the second of two hosts was down; 1,000 of 2,000 records were still missing after 310 s. Nothing was lost.

**Cause.** The leader refused those rows until more than half of all registered hosts had answered. Hosts that are gone stay registered, and some cannot be decommissioned.

**Fix.** It refuses only if its time is also behind the last commit (`ClusterClock.isBehindLastCommit`), which right clocks are only after a commit by a fast one ([N1001](bug-N1001-fast-commit-stops-ingest.md)).

**Test.** `PeerClocksTest.rightClusterClockIsNotBehindWhileMostHostsAreGone`, `confirmedClusterClockIsNotBehindACommitOfAFastClock`.

**Cost.** A part of N801 is open again. It needs several slow clocks and a stop longer than the retention, whereas these needed one ordinary fault and broke the promise of freshness.

**Retest** (independent model tester, clocks). N960, N961, N800 and N801 pass on real processes. With commits 400 days ahead, a cursor, a pending insertion, an old snapshot and a restore stayed exact, and no row expired early. It found N1001 to N1003, and no weakened assertion.
