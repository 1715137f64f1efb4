# N314: a write was committed long after its connection closed

- **Found by:** an independent model tester, history check.
- **How it showed:** A query node could not reach the catalog for 9 s. Its clients closed their connections and found no row 5 s later. The rows appeared when the link returned.
- **Cause:** Cancellation was checked before the commit, but the catalog client then sent the command again for `catalog.request_timeout`.
- **Fix:** The check runs before each attempt, after its deadline is set. So nothing reaches the log later than 4 s after the node has seen a cancel, a timeout or a closed connection.
- **Test:** `WriteOutcomeTest.stopsResendingACanceledStatement`.
- **Cost:** A commit that is canceled during its retries fails with `58030`, where it might have succeeded later.

A node that is paused, or that the close does not reach, cannot tell that its client has given up, and may still commit. No server can: the request itself may be delayed in the network. The manual says how to make the outcome final.

**Retest** (independent model tester, transactions). The `INSERT` case passed, but DDL still took effect late (N346).
