# N510: a Kafka node that is down when its replica's move ends keeps that replica

**Found by** an independent model tester, as a regression of KZ3.

**How it showed.** The old replica stayed as `TOPIC-N.<id>-stray`, with rows that a `DELETE` had removed. Its space was never freed.

**Cause.** Kafka deletes a removed replica only while the broker runs. At a start it renames the directory, as it does for a deleted or unknown topic.

**Fix.** `StrayReplicas` deletes such a directory if its topic id exists and all replicas of the partition are in sync on other nodes, or if committed metadata shows the topic's deletion.
A directory with an unknown id or none stays, because in N403 and N423 it had the only records. The segments are truncated first, because Kafka keeps them open.

**Test.** `StrayReplicasTest`.

**Cost.** A run with a stray directory reads its metadata log once more.

**Remainder, fixed.** The directory of a deleted topic stayed if the node's metadata log no longer had the deletion. Every running node now stores the ids of committed deletions in the catalog.
An id that is merely absent from the metadata still proves nothing, because the metadata may have been lost. Test: `StrayReplicasTest.deletesATopicWhoseDeletionOnlyAnotherNodeHasSeen`.
It costs one read of the metadata log at each start and each deletion, and one catalog write.

**Limits.** The catalog keeps the last 4,000 deletions. An old replica of a partition that has been assigned to the node again stays until its topic is deleted.

**Retest** (independent model tester, Kafka). A node deleted the strays of a topic that was re-created while it was down. No stray with the only records was deleted.

**Retest** (independent model tester, Kafka). A node that was down during a deletion, a re-creation, a trim of the metadata log and a restore deleted all four stray directories. Live topics were complete.
