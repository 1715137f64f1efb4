# N1001, N1002: after a commit by a fast clock, ingest waits for a majority of the hosts (open)

**Found by.** An independent model tester of the fix of [N960](bug-N960-ingest-waits-for-gone-hosts.md). The fix of [N801](bug-N801-slow-clocks-after-a-long-stop.md) causes both.

**How it showed.** One of two answering hosts was an hour fast, and set the commit times. N1001: it was killed, and the catalog restarted. N1002: its clock was corrected, while two of four registered hosts were gone.
Tables with `retention` ingested nothing, or stopped at an invalid record, until the host returned or an old one was decommissioned. Nothing was lost.

**Cause.** To the running hosts, right clocks after a fast commit look like slow clocks after a right one, which is N801.

**Why the refusal stays.** Without it, that case loses rows; this one delays them, at most by the fast clock's error. The error message now names both remedies.

**Fix left to try.** The mark on unconfirmed commits that N801 needs would make the refusal unnecessary. It is a new stored format.

**Test.** `PeerClocksTest.rightClusterClockIsNotBehindACommitOfAFastHostThatIsDown` shows N1001 and is expected to fail.
