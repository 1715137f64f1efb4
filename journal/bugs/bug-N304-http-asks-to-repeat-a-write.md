# N304: HTTP asks clients to repeat a committed write

**Found by.** An independent model tester, clients and connectors.

**How it showed.** While the catalog was paused, Apache HttpClient 5 with default settings returned `INSERT 0 1`, and the table had two rows.

**Cause.** Every `58030` was sent as 503 with `Retry-After`, which that client obeys for a POST too.

**Fix.** A `58030` from the execution of a write is 409. With 500, `curl --retry` and some proxies would still repeat it.

**Test.** `QueryEndpointTest.asksNoClientToRepeatAWriteOfUnknownOutcome`.

**Cost.** A program that looks for status 503 must also look for 409, or for the SQLSTATE.

**Retest** (independent model tester, sources, console and access). With the blob node paused, a write got 409 without `Retry-After`.
