# N561: an export fails if it starts while another query node is stopping

**Found by.** An independent model tester of N220's fix.

**How it showed.** A query node got SIGTERM while its own client's statement had 22 s left. An export of 18 s that started 18 s later on another node failed with `58030`.

**Cause.** `Node.close` closes the listeners before the worker drains. The node accepts tasks for up to 30 s, and then gives them as little as 10 s.

**Fix.** From SIGTERM on, the worker and the combiner accept only the tasks of their own coordinator. Other coordinators send theirs elsewhere, as they already did if the node had no clients.

**Test.** `QueryLifecycleTest.completesAnExportThatStartsWhileAnotherNodeIsStopping` and `answersItsOwnClientsWhileAllNodesAreStopping`, with and without combiners.
They call `QueryService.beginShutdown`; only the tester's script covers its call by `Node`.

**Cost.** The stopping node's shards move to nodes with colder caches up to 30 s sooner.

**Retest** (independent model tester, storage and SQL). The original case passes. With up to four of nine query nodes stopping, 300 queries and 18 exports had no error.
