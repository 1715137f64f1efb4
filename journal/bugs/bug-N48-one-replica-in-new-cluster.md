# N48: a new cluster saves files with one replica

- **Found by:** a model that read the code.
- **Symptom:** Until the second blob node had started once, commits succeeded and Kafka was trimmed, so the loss of that one disk lost saved records.
- **Cause:** The write quorum followed the registered nodes, so the first of several blob nodes looked like an only one.
- **Fix:** A write needs two replicas while a node that may have the blob role is known to exist but has not registered (`ExpectedNodes`). That is a member in
  `catalog.addresses`, or a blob node of a local cluster, whose launcher passes their number to each process. A blob role on a Kafka controller needs no rule,
  because Kafka starts only after its controllers have registered.
- **Test:** `ClusterStartTest.savesNothingUntilTheSecondBlobNodeOfTheLayoutHasStarted`, `ExpectedNodesTest`. With separate processes, a new local cluster with two paused
  blob nodes, and a cluster whose third `catalog,blob` member could not register, each saved a row with one replica before the fix, and waited after it.
- **Cost:** A cluster with one blob node saves nothing until every catalog member has registered once. No setting, format or call changes.
- **Failed attempt:** In d63534a and 4755431, a new blob disk counted a second node unless a new setting said that there would be none.
  A new cluster with three catalog members and one blob node then saved nothing without the setting.

**Open** for `loglake server`, if at most one catalog member or Kafka controller has the blob role. Take a cluster with one blob node, and one whose second
blob node has never been started. Their configuration files, disks and messages are identical for as long as the operator takes. The first must save records,
so the second does too. A waiting period would only postpone that, and fail the first `CREATE TABLE` of the first cluster. Not trimming Kafka would fill its disk.

`BlobRecoveryTest.refusesWritesUntilSecondNodeOfNewClusterStarts` is expected to fail. Start two blob nodes before the first `CREATE TABLE`.

**Retest** (independent model tester, storage). With one blob node and three catalog members, ingest continued through a first start, upgrades from
both earlier versions, a restore with a member down, a change to one member and growth to more blob nodes; the wait for a second replica itself was
not rerun.

**Retest** (independent model tester, operator tools). In a new local cluster whose second blob node was paused at launch, CREATE TABLE
reported 58030 and 3,000 acknowledged records stayed unsaved (stalled, requiredCount=2). After the first blob disk was emptied and all nodes
restarted, every record was saved once.

**Later.** [blob-disk-admission.md](../design/blob-disk-admission.md) has the rule that now decides the replica count and readiness.
