# B4: the console leaves queries running

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** A reload left its query running, and the status page could cancel nothing.

**Cause.** The HTTP server does not notice a closed connection while a statement runs.

**Fix.** The page cancels its requests when it is left. The status page lists every node's queries, each with a button
that calls `pg_cancel_backend`.

**Test.** `ConsoleTest`: `cancelsAQueryFromTheStatusPage`, `cancelsAQueryOnReloadAndOnSignOut`.

**Cost.** Each refresh asks every query node. A crashed browser's query still runs until it ends, times out or is
canceled.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of B4.
