# N343: a terminated session went on committing the rest of its request

- **Found by:** the independent model tester of the fix of [LS5](bug-LS5-definite-error-after-commit.md).
- **How it showed:** After `pg_terminate_backend` or a disconnect, the later transactions of a multi-statement message kept committing. A terminated `COMMIT AND CHAIN` committed but reported `57P01`.
- **Cause:** A commit past its last cancellation check consumed the only cancel request, and abandonment was checked once per message. The fix of LS5 inferred a commit from the end of a transaction block, which a chain hides.
- **Fix:** Abandonment is checked after each statement of a message, and the session's own report of a commit selects `58030`.
- **Test:** `ClientConnectionTest.runsNoFurtherStatementOfATerminatedRequest`.
- **Cost:** None.

## Plain cancel requests

- **How it showed:** On the real programs, 12 of 12 cancel requests for a message of 40 transactions had no effect.
- **Cause:** A request went either to the active query or, without one, to the next statement. A commit past its last check, or a cursor that had just been declared, took it and reported nothing.
- **Fix:** A request cancels the active query and also stays pending, until a statement fails or the next request begins.
- **Test:** `CancelRequestTest`, `StatementLifecycleTest.cancelsTheNextStatementIfAnOpenResultReceivedTheRequest`. `CommitOutcomeTest` now begins a request before each statement, as the server does.

**Retest** (independent model tester, sessions). 1,551 random cancels in eight request forms: every reply matched the stored state, and none reached the next request.
