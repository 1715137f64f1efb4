# N343: a terminated session went on committing the rest of its request

- **Found by:** the independent model tester of the fix of [LS5](bug-LS5-definite-error-after-commit.md).
- **How it showed:** After `pg_terminate_backend` or a disconnect, the later transactions of a multi-statement message kept committing. A terminated `COMMIT AND CHAIN` committed but reported `57P01`.
- **Cause:** A commit past its last cancellation check consumed the only cancel request, and abandonment was checked once per message. The fix of LS5 inferred a commit from the end of a transaction block, which a chain hides.
- **Fix:** Abandonment is checked after each statement of a message, and the session's own report of a commit selects `58030`.
- **Test:** `ClientConnectionTest.runsNoFurtherStatementOfATerminatedRequest`.
- **Cost:** None.
- **Limit:** A commit can still consume a plain cancel request, after which the message continues. `CancelRequestTest` shows that, and is expected to fail. A commit of DDL alone does not consume the request.
