# N160: a blob node stayed ready after its disk was emptied

**Found by.** An independent model tester, history check.

**How it showed.** A running node whose directory was deleted never stored or repaired an object again. Emptying each of three disks in
turn, each time after the last node reported ready, lost every file.

**Cause.** The missing directory counted as a full disk, and the node kept its inventory in memory.

**Fix.** The node checks each second that its state file exists, and otherwise exits with status 1. Its next start copies its share before
it is ready.

**Test.** `ClusterOperationsTest.blobNodeExitsIfItsDirectoryIsEmptiedAndThenRefillsIt`.

**Cost.** The process's other roles restart too. A local cluster needs `cluster start`.

**Retest** (independent model tester, operator tools). A blob node exited with status 1 after its directory was deleted under load and refilled it at
its next start, while a decommissioned node still exited with 0.

**Later.** [blob-disk-admission.md](../design/blob-disk-admission.md) has the rule that now decides the replica count and readiness.
