# N462: a paused or unreachable query node commits after its client has given up

- **Found by:** an independent model tester, as the remainder of [N314](bug-N314-commit-resent-after-disconnect.md).
- **How it showed:** A query node was stopped with SIGSTOP before it read `COMMIT`. The client found no row on another node and inserted it there. After SIGCONT the table had both rows, in 3 of 3 runs.
- **Why no fix exists:** Take two runs in which the same `COMMIT` reaches the node equally late, and another session reads the table before that. In one, the client still waits; in the other it has given up, and its disconnect is lost or delayed. Every server receives the same messages in both, so it acts alike: either both commit, or no commit succeeds. A further round trip to the client only moves the question to its last message. A time limit does not help, because the request carries no time and can wait in the network. PostgreSQL behaves the same.
- **What is bounded:** Once the node has read the request, nothing reaches the catalog later than 4 s after its `statement_timeout`, or after the node has seen the disconnect.
- **What a client can do:** It must make the attempts conflict. With `SERIALIZABLE` and `WHERE NOT EXISTS`, as in the manual, the paused attempt got `40001` and the table had one row, in 3 of 3 runs.
- **Test:** `CommitOutcomeTest.commitsNothingAfterItsClientHasGivenUpUnnoticed` is expected to fail. `commitsNothingAfterAPausePastTheStatementTimeout` tests the bound.
- **Cost:** None.

**Retest** (independent model tester, sessions). With the manual's recipe, 240 concurrent attempts at 60 batches gave 60 rows, and 40 pauses around `COMMIT` gave 40.
