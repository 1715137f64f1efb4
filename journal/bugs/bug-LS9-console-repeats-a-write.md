# LS9: the console runs a write several times

**Found by.** An independent model tester.

**How it showed.** Through a proxy that closed the connection before the answer, one `INSERT` stored 2 to 7 rows and showed
`INSERT 0 1`. Holding Ctrl+Enter did the same. Cancel after the cut said "canceled" of a committed row.

**Cause.** Chromium resends a POST when a reused connection closes without a response, and the server ran each copy. The
cancellation reached the copy. The key handler ignored `event.repeat`.

**Fix.** The console sends `at_most_once`. For a write the server then only issues a token, and the second request runs the
write after it has used up the token with a compare-and-set in the catalog (`WriteTokens`). A copy that reaches the same node
waits for the first response. On another or a restarted node it gets `58030`, and the console says to check the effect.

Options that were not taken:

- Recognizing `request_id`: programs may reuse it.
- A table of seen keys on each node: behind the documented TCP load balancer the copy reaches another node, most likely when
  the first one has just died.
- Client-chosen keys in the catalog: they need an expiry, after which a late copy runs again. A token names one of 1,000
  properties and its present value, so it needs none.

**Test.** `ConsoleWriteTest`, in Chromium through `ResponseDroppingProxy`: the `insertsOnce...` tests. `WriteTokensTest`.

**Cost.** A console write takes one more request and one catalog commit. The catalog holds up to 1,000 properties of 50 bytes.
If two writes draw the same property between issue and use, one in 1,000 of such overlaps, the second gets `58030` and runs nothing.

**Retest** (independent model tester, sources, console and access). Cuts, a 502, double clicks and a held key each gave one row. With 30 concurrent clients, 1 of 300 first uses of a token was refused as used up. A token is not bound to its statement.
