# E11: retention frees nothing on a full store

**Found by.** Independent model tester, storage.

**How it showed.** After `retention` was shortened, every job failed and ingest stayed stopped.

**Cause.** One commit both dropped files and rewrote the partly expired ones, which needs space. Failing merges kept files busy.
S3 reported a full store as unavailable.

**Fix.** After a failed job, drops commit by themselves, each rewrite is a job that may use half of `blob.min_free_space`, and
merges leave those files alone. Status 507 and quota errors are 53100.

**Test.** `RetentionTest.dropsExpiredFilesWhileRewritesFail`, `BlobRecoveryTest.acceptsWhatFreesSpaceOnFullNodes`,
`S3ObjectStoreTest.reportsAFullStore`.

**Cost.** After a failure a partition disappears in several commits. One new call. S3 has no reserve, so there only whole files
are dropped until there is space.

**Retest.** A new independent model tester (storage) found no new bug in a brief trial, which may not have covered every part of E11.
