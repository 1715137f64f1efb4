# N48: a new cluster saves files with one replica (open)

- **Found by:** a model that read the code.
- **Symptom:** Until the second blob node has started once, commits succeed and Kafka is trimmed, so the loss of that one disk loses saved records.
- **Cause:** The write quorum follows the known nodes, and nothing tells the first of several blob nodes from an only one.
- **Attempt:** In d63534a and 4755431, a new blob disk counted a second node unless a new setting, or the cluster's layout, said that there would be none.
  That was undone: a new cluster with three catalog members and one blob node, a documented layout, saved nothing without the setting.
- **Test:** `BlobRecoveryTest.refusesWritesUntilSecondNodeOfNewClusterStarts`, expected to fail.
- **Workaround:** Start two blob nodes before the first `CREATE TABLE`.
