# N48: a new cluster saved files with one replica

- **Found by:** a model that read the code.
- **Symptom:** Until the second blob node had started once, commits succeeded and Kafka was trimmed, so the loss of one disk lost saved records.
- **Cause:** The write quorum followed the known nodes, so the first node of a cluster looked like a cluster of one node.
- **Fix:** A blob node reports at least two members to writers, unless it has `blob.single_node`. That is the default in a local cluster of one blob node, and in a process that is also the only catalog member.
- **Test:** `BlobRecoveryTest.refusesWritesUntilSecondNodeOfNewClusterStarts`. `SecureServerTest` and `ClusterOperationsTest` run the two kinds of one-node cluster.
- **Cost:** Any other cluster of one blob node needs the setting. A new cluster saves nothing before its second blob node starts.
