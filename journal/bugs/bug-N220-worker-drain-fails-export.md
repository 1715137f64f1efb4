# N220: stopping another query node fails a long export

**Found by.** An independent model tester, clients.

**How it showed.** An 18 s export of 65 MB failed with `58030` about 10 s after SIGTERM of another query node, in both runs, although
`server.shutdown_timeout` is 30 s.

**Cause.** A worker served other coordinators for a fixed 10 s, and a result that has streamed past 16 MiB cannot restart.

**Fix.** It serves them until `server.shutdown_timeout` after SIGTERM, and for at least 10 s as before. The time that the node's own clients took is subtracted, so the
limit for the whole shutdown is unchanged. During the drain it keeps dropping the outputs of dead coordinators, which would otherwise prolong it.

**Test.** `QueryLifecycleTest.completesAnExportThatOutlivesTheDrainOfAWorker`. `retriesATaskThatOutlivesTheDrainOfItsWorker` sets the timeout to 0, and so keeps its drain of 10 s.

**Cost.** An open cursor on another node delays the exit by up to 30 s instead of 10. An export that outlasts the timeout still fails, like a statement of the stopping node.

**Retest** (independent model tester, availability). Six export shapes were exact across a drain. It found the remainder N561.
