# OP6: concurrent transactions that create many tables fail

**Found by.** An independent model tester.

**How it showed.** Of eight concurrent transactions with 50 `CREATE TABLE` each, seven fail with `58030`. A repetition on 53112ab3 took 38 s and left 50 tables and 400 topics.

**Cause.** A commit creates its topics while it builds its batch. Any definition that commits meanwhile refuses the batch, and the time of building it counts
toward `catalog.request_timeout`, so there is no second attempt. Nothing deletes the topics of a failed commit.

**Fix.** None yet.

**Test.** `SlowTransactionTest.commitsASlowBatchAfterTheCreationOfAnUnrelatedTable`, expected to fail with the same message. A sleep replaces the topic creations; the leftover topics have no test.
