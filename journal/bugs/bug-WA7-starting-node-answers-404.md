# WA7: a starting query node told Iceberg clients that tables do not exist

- **Found by:** independent model tester, recorded histories.
- **How it showed:** For 25 s after a restart, pyiceberg's `table_exists` returned False, and data files were "not found".
- **Cause:** The listener opens first, for `/health` and `/ready`. The other handlers are added after the warm-up, and the JDK's server answers 404 for a path without one.
- **Fix:** `HttpListener` answers 503 for such a path until the handler of `/`, the last one, is added. A node without the role `query` always does.
- **Test:** `HttpListenerTest.answersUnavailableUntilTheRootHandlerIsAdded`.
- **Cost:** None.

**Retest** (independent model tester, sources, console and access). A starting node answered only 503.
