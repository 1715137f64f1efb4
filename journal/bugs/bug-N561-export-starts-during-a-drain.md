# N561: an export fails if it starts while another query node is stopping

**Found by.** An independent model tester of N220's fix.

**How it showed.** A query node got SIGTERM while its own client's statement had 22 s left. An export of 18 s that started 18 s later on another node failed with `58030`.

**Cause.** `Node.close` closes the listeners before the worker drains. The node accepts tasks for up to 30 s, and then gives them as little as 10 s.

**Fix.** None yet. The node should refuse the tasks of other coordinators' new statements from SIGTERM on.

**Test.** None yet.
