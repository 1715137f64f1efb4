# C6: decommissioning stopped blob nodes loses files

**Found by.** Independent model tester, operator tools.

**How it showed.** Three stopped nodes were removed with exit status 0, and 3 to 6 of 100 tables became unreadable.

**Cause.** A node that was down was deregistered without a check.

**Fix.** The command first checks that live nodes hold the newest backup and every file of every retained snapshot
(at first only while several nodes were down; see N45). `--accept-data-loss` removes a node whose disk is gone.

**Test.** `BlobOperationsTest.refusesToRemoveAStoppedNodeWithTheLastCopyOfAFile`.

**Cost.** The check asks every blob node about every file. It also refuses if the file is on another stopped node. N75 and N89 extend it.

**Retest.** A new independent model tester (storage) found N45.
