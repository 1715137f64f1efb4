# V14: Cancel leaves the first copy of a resent query running

**How it showed.** The connection dropped during a `SELECT`, the browser resent it, and Cancel stopped only the second copy.

**Cause.** A node kept one session for each request id, so the second copy replaced the first. Behind a load balancer the first copy is on another node, which never saw the cancellation.

**Fix.** `RunningRequests` keeps every session of an id, and a cancellation goes to all query nodes, as `pg_cancel_backend` does. The console also cancels a query whose response it has lost.

**Test.** `ConsoleWriteTest.cancelsEveryCopyOfAResentQuery`, on one node and on two, and `cancelsAQueryWhoseResponseIsLost`. All failed before.

**Cost.** A cancellation is one small call to each query node. A copy on a node that does not answer runs until its `statement_timeout`.
