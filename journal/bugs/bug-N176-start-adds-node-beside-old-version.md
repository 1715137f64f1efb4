# N176: `cluster start` added a node to a cluster of 48cf409

**Found by.** An independent model tester, clients and connectors, in the fix of N147.

**How it showed.** After `cluster start --query=2`, DDL on the new node failed with `XX001`.

**Cause.** The version check ran only if an existing node was stopped.

**Fix.** It also runs with a node count.

**Test.** `ClusterOperationsTest.refusesToStartBesideAnIncompatibleVersion`.

**Cost.** None.

**Retest** (independent model tester, query execution). Adding a query, blob or writer node to a running cluster of 48cf409 was refused and created no
node; adding blob and writer nodes beside f1b6ba5 worked.
