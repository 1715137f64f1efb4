# N220: stopping another query node fails a long export

**Found by.** An independent model tester, clients.

**How it showed.** An 18 s export of 65 MB failed with `58030` about 10 s after SIGTERM of another query node, in both runs, although
`server.shutdown_timeout` is 30 s.

**Cause.** A worker serves other coordinators for a fixed 10 s (`QueryService.DRAIN_TIMEOUT`), and a result that has streamed past 16 MiB cannot restart.

**Fix.** None: this is a documented limit, and the error is clean. 48cf409 has the same 10 s, and its architecture.md says that the loss of a worker fails
such a query. Its operations.md said "no query fails" without that exception; today's states it. A longer drain was not tried. It would add to
`server.shutdown_timeout`, after which all services together have 30 s to close.

**Test.** `QueryLifecycleTest.completesAnExportThatOutlivesTheDrainOfAWorker`, expected to fail.

**Cost.** Such an export must be repeated.
