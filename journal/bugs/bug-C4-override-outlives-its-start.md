# C4: an override that may lose data applied to every later start

**Found by** independent model testers, operator tools and runtime.

**Symptom.** After one `cluster start --set kafka.accept_data_loss=true`, a later emptied disk lost 1,000 of 1,100 acknowledged
records. `catalog.trust_local_state` lost a table in the same way.

**Cause.** `--set` saved the value for all nodes, and a node obeyed it at each start.

**Fix.** A local cluster never saves these settings, and ignores them in its file. It passes them in the environment of the nodes
that it starts, with a unique token (`SingleStartOverride`). A Kafka node records each start's token in the catalog and ignores a
repeated one. A marker on its disk would not do: the fault that matters erases it.

**Test.** `ClusterStartTest.overrideRestartsTheWaitingNodesAndIsNotSaved`, `ReplicaRecoveryTest.appliesTheDataLossOverrideToOneStart`.

**Cost.** A second use in a row needs a new label. A value left in a file applies once more if the catalog is emptied too.

**Retest.** A new independent model tester (operator tools) found no new bug in a brief trial, which may not have covered every part of C4.
