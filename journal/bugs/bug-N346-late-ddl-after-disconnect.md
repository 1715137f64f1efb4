# N346: DDL took effect after a disconnect and a check

- **Found by:** an independent model tester, in the fix of N314.
- **How it showed:** While a query node was cut off from the catalog, clients disconnected and saw on another node that their views did not exist. After the cut, 6 of 16 did. A canceled row change retried until `catalog.request_timeout`, and reported `58030` even if it had sent nothing.
- **Cause:** The cancellation check ran inside the loop that retries `QUERY_CANCELED` from a stopping leader. The check of DDL throws only once, so the next attempt was sent.
- **Fix:** A failure of the check ends the loop. It is reported as it is if nothing was sent, and otherwise as `58030`.
- **Test:** `WriteOutcomeTest.sendsNothingAfterACheckThatThrowsOnce`.
- **Cost:** None.
- **Limit:** A statement that is waiting to find a leader sees its cancellation only once there is one. It sends nothing, and reports `58030` if there is none in time.

**Retest** (independent model tester, late fixes). Only the reproduction was run again, and passed.
