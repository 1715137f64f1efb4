# E17: a function ran on after its query had timed out

- **Found by:** independent model testers, query execution and clients.
- **How it showed:** A long `strpos`, or `= ANY (ARRAY(subquery))`, blocked all scans of a node for 28 to 45 s.
- **Cause:** Cancellation was checked between batches, and one batch or one row can take quadratic time.
- **Fix:** `Cancellation` gives functions their query. They check it every 32 rows, and inside searches of text, arrays and patterns. A check also yields the core, so a thread that waits for a permit of `ValueScope` now releases its own.
- **Test:** `FunctionTimeoutTest`.
- **Cost:** One scoped-value lookup and one clock read for each check; not measured.

**Retest.** A new independent model tester (SQL) found no new bug in a brief trial, which may not have covered every part of E17.
