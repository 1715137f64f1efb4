# G2: the fault runner excuses outages and exits

**Found by.** Independent model reviewer, by reading.

**How it showed.** `bench faults` could not fail the freshness promise, and accepted `53000` at any time, any outage during a fault, and a target that
crashed during a cut.

**Cause.** Faults lasted at most 65 s, and targets were restarted before exits were checked.

**Fix.** `--fault-duration`, the violation `QUERY_OUTAGE`, an exit check before the restart, and `53000` only during a fault. The default durations
and seeds are unchanged.

**Test.** `HistoryCheckerTest.findsOutageDuringFaultOfAMinority` and `acceptsOnlyDocumentedErrors`.

**Cost.** None in the product.

**Review.** An independent model tester (operator tools) read these changes and those of the catalog tests, and accepted them as at least as strict.
