# B2: large statements ended a node

- **Found by:** an independent model tester, before the last round.
- **How it showed:** Array parameters, prepared statements and long computed values of a read-only user caused `OutOfMemoryError`.
- **Cause:** Messages, syntax trees, folded constants and the operands of functions had no reservation.
- **Fix:** Connections reserve from `MemoryPool` through `RequestMemory`. Prepared statements keep only their text. Folding keeps a call whose value is large, and `ValueScope` bounds operands.
- **Test:** `HeavyStatementsTest`.
- **Cost:** Such statements get `53000`, `53200` or `54000`. A prepared statement is parsed again after a garbage collection.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of B2.
