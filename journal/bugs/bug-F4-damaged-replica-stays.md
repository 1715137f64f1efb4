# F4: an unreadable replica, or a corrupt one on a full node, is never repaired

**Found by.** Independent model tester, storage.

**How it showed.** `verify` kept failing, and the alert metrics were 0.

**Cause.** Only checksum errors marked a replica, and its replacement needed free space.

**Fix.** An I/O error marks it as corrupt. Its replacement may exceed the space limits, and peers place a copy elsewhere while the
node is full.

**Test.** `BlobRecoveryTest.repairsReplicaThatFailsWithAnIoError`, `repairsCorruptReplicaOnFullNode`.

**Cost.** A transient I/O error causes one needless copy.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of F4.
