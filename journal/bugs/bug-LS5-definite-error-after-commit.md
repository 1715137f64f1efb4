# LS5: a committed write reported a definite error

- **Found by:** independent model testers, three times. The model fixer found the other paths by reading.
- **How it showed:** During a rolling restart of the catalog, `INSERT` failed with `57014`; on a store that filled before the backup, with `53100`. The rows were committed, so a retry doubled them.
- **Cause:** A stopping leader interrupts its backup round, and that "canceled" crossed the RPC call unchanged and was not retried. `confirmDurability` kept the code of any backup failure. `submitRequest` likewise kept the code of an interrupt or of a failure after the reply.
- **The same mistake elsewhere:**
  - A connection that was terminated during its commit suppressed `58030` and sent `57P01`.
  - After the fatal `57P01` of a shutdown, a statement that was already queued still ran until the socket closed.
  - A cancel request during a successful commit could record it as `canceled` in `system.queries`.
  - A client that was paused between two attempts could resend a request after the catalog had forgotten its result, which applies it twice (a lead, which another independent model tester then showed with a pause of 630 s).
- **Fix:** Calls that the leader canceled are retried. `SubmissionAttempts` turns every failure after the first attempt was sent into `58030`, except that attempt's own refusal for size, and resends for 5 minutes of catalog time at most. `confirmDurability` throws only `58030`. A fatal error abandons the queued requests, and is `58030` if a commit was not yet acknowledged.
- **Test:** `WriteOutcomeTest`, `ClientConnectionTest`, `CommitOutcomeTest`. `CatalogOwnershipTest.freesFullStoreButAcknowledgesNoRowChange` expected `53100` of a committed change, which is the bug; it now expects `58030`.
- **Cost:** On a full store, `TRUNCATE` and DDL report `58030` instead of `53100`. An import whose files fit but whose backup does not retries before it gives up.

**Retest** (independent model tester, transactions). About 9,800 writes under cancellations, timeouts, restarts, kills, pauses and hung or full disks were neither lost nor repeated. A terminated `COMMIT AND CHAIN` reported `57P01` although it had committed. The pause of 10 minutes was not repeated.
