# A27: the status page keeps old figures

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** "11 of 11" while its node hung or the catalog had no majority, and "ok" while `/v1/status` waited for
a dead Kafka (F3).

**Cause.** Its requests had no timeout, and a failure left the last figures in place.

**Fix.** Requests are aborted after 10 s. A failure, or opening the page, removes the figures.

**Test.** `ConsoleTest.statusPageShowsNoFiguresWhileRequestsHang`.

**Cost.** A status that takes over 10 s is not shown.

**Related.** Reading the endpoint showed that a re-created or truncated topic gave lag 0 and "up to date", because the
committed offset lay past its end. Both are now null: `StatusEndpointTest`.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of A27.
