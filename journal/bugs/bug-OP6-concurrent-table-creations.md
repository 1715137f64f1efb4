# OP6: concurrent transactions that create many tables fail

**Found by.** An independent model tester.

**How it showed.** Of eight concurrent transactions with 50 `CREATE TABLE` each, seven fail with `58030`. A repetition on 53112ab3 took 38 s and left 50 tables and 400 topics.

**Cause.** A commit creates its topics while it builds its batch. Any definition that commits meanwhile refuses the batch, and the time of building it counts
toward `catalog.request_timeout`, so there is no second attempt. Nothing deletes the topics of a failed commit.

**Fix.** The time of building the first batch no longer counts, provided that nothing has touched what the batch read. The limit exists for a paused node whose client has repeated or undone the statement elsewhere ([C25](bug-C25-late-command.md)).
Comparing two states would miss a user or table that was created and dropped again, so the check reads the snapshots' history and the replica's last 10,000 removals of properties. If either is incomplete, the limit applies as before.

**Test.** `SlowTransactionTest.commitsASlowBatchAfterTheCreationOfAnUnrelatedTable`, in which a sleep replaces the topic creations, and `ConcurrentChangeTest`.

**Cost.** Up to 10,000 keys in each replica's heap.

**Limit.** A commit that fails for another reason still leaves its empty topics, which a repetition uses (`SourceTopicTest.leavesNoTopicOfAFailedTransaction`, expected to fail).
Deleting them is unsafe. Kafka cannot delete a topic only if it is empty, so a record that a waiting producer has just sent would be lost; another transaction may be about to commit a table on it; and a commit that reports `58030` may have succeeded.
A later review found no small, safe fix either: creating the topics after the commit would expose a table without its topic, and would change the recovery from a crash between the two.
