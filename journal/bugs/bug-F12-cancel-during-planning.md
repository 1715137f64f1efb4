# F12: a cancel during planning was lost

- **Found by:** independent model tester, console.
- **How it showed:** The query ran on after Cancel.
- **Cause:** A cancel reached only a query that had started to run.
- **Fix:** It stays pending until the request's next check: after binding, at a query's start, or before a DDL commit. The next request discards it.
- **Test:** `StatementLifecycleTest.cancelsStatementDuringPlanning`.
- **Cost:** None. The cancel does not interrupt a wait for the catalog.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of F12.
