# E1: idle connections kept their last result

- **Found by:** independent model tester, query execution.
- **How it showed:** A 4 GiB node ran out of heap at the 103rd pooled connection.
- **Cause:** The session referenced its last query, which referenced its rows after their reservation had ended.
- **Fix:** A closed query drops its rows and removes itself from its session. `QueryExecution` frees its own.
- **Test:** `StatementLifecycleTest.retainsNoFinishedResult`.
- **Cost:** None.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of E1.
