# N48: a new cluster saved files with one replica

- **Found by:** a model that read the code.
- **Symptom:** Until the second blob node had started once, commits succeeded and Kafka was trimmed, so the loss of one disk lost saved records.
- **Cause:** The write quorum followed the known nodes, so the first node of a cluster looked like a cluster of one node.
- **Fix:** A blob node reports at least two members to writers, unless it has `blob.single_node`. That is the default in a local cluster of one blob node, and in any other cluster with one catalog member, which tolerates no fault. Disks of earlier versions keep their rule.
- **Test:** `BlobRecoveryTest.refusesWritesUntilSecondNodeOfNewClusterStarts`. `SecureServerTest` and `ClusterOperationsTest` run the two kinds of one-node cluster.
- **Cost:** A new cluster with several catalog members and one blob node needs the setting. Others save nothing before their second blob node starts.
- **Limit:** Nothing tells the first of several blob nodes from an only one. With one catalog member and several blob nodes, `loglake server` needs `blob.single_node=false`.
  A first version of the fix refused those too, and broke existing scripts that start one catalog and one blob process.
